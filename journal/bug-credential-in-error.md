# An error message printed a credential

**Found by** an independent tester (a model), with `guards/credential-printed-in-error`: the credential file was given to `--admin-config`, and the error quoted its line as an unknown option.

**Cause.** Configuration errors quote the key or value that they refuse.

**Fix.** `ConfigurationException` replaces anything in the form of a credential, so that a credential given as a value or path is covered as well.
A line of `cluster.key` is parsed as its key id with the secret as the value, and the error for an unknown option quotes only the id.

**Test.** `ConfigurationTest.printsNoCredentialInAnError`.

**Cost.** None.
