# `--json` omitted errors and characters, and a quoted directory was dropped

**Found.** An independent tester, a model, on real processes of `5005d26`: a parse error printed no JSON, names lost characters in the POSIX locale, and a server ran without a disk whose list element was quoted.

**Cause.** The handler of parse errors did not know the option, JDK 17 encodes output by the locale, and only a value's first character was checked for a quote.

**Fix.** Both handlers print through one method, JSON escapes everything outside ASCII, and a quote after a comma is refused too.

**Test.** `FaroCommandTest.printsJsonForAnArgumentThatDoesNotParse`, `printsJsonThatNoLocaleCanDamage`, `PropertiesFilesTest.rejectsTextThatWouldBeMisread`.

**Cost.** A server whose configuration has such a quote now exits with 2. The check before an upgrade names it.
