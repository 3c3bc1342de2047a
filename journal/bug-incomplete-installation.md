# A half-unpacked version passed the check

**Found.** An independent tester, a model, on real processes of `5005d26`: with half of the tarball unpacked, `upgrade start` restarted a server.

**Cause.** A missing check class was taken for version 0.1.0, which has none. The check also loaded only the classes that parse a configuration.

**Fix.** Only 0.1.0 may lack the class. The build lists the jars of `lib` in a resource, and the check opens each.

**Test.** `UpgradeIT.refusesBeforeAnyDrainWhatAHostCouldNotStart`. It is stricter than before: a coordinator now also refuses an installation without `faro-storage.jar`.

**Cost.** The check opens about 50 jars.
