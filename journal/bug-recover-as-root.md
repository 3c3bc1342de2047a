# `recover` in a root shell locked out the service

**Found.** An independent tester, a model, on real processes of `5005d26`: after the runbook's `recover`, the coordinator could not read its `identity` file.

**Cause.** The command wrote files as the user who ran it, and the runbook did not name the user.

**Fix.** It refuses a directory whose files belong to another user, before any change. The runbook uses `runuser`.

**Test.** `FaroCommandTest.keepsTheFilesOfAnotherUserReadableToThatUser`, which needs root.

**Cost.** None.
