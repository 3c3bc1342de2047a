# A retried removal could remove the successor

**Found.** Two independent testers, both models, by reading. It was shown in a unit test, and not on real processes.

**Cause.** The client repeats a request whose answer it has missed. By then the name could belong to a new server, or a numeric name could match the id of another.

**Fix.** The command resolves the name once and sends the id. An id that no longer exists has been removed.

The first version also resolved numbers, and so bypassed the coordinators' record of numeric names: a tester, a model, removed a healthy server by repeating the command. It now resolves only names.

**Test.** `MaintenanceLocksTest.retriedRemovalLeavesTheSuccessorOfItsServer`, `AdministrationIT.repeatedRemovalOfANumericNameLeavesTheServerWithThatId`.

**Cost.** One additive field, which coordinators before 0.2.1 ignore, and one more status request.
