# `helm rollback` stopped added servers together

**Found.** An independent tester, a model, on real processes of `5005d26`: a rollback of a revision that had raised `server.replicas` stopped two domains at once, and reads failed.

**Cause.** The chart had no hook before a change, and a rollback restores the count silently.

**Fix.** A job before each upgrade and rollback fails while a server above the new count is a member. It asks the coordinators only when the count falls, so broken coordinators do not block other rollbacks.

**Test.** `HelmChartIT.refusesFewerServersWhileOneOfTheOthersIsAMember`.

**Cost.** One more job. A rollback runs the hooks of its target revision, so revisions of earlier charts are not protected.
