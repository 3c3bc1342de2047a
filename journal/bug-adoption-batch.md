# A recovered leader stepped down in every term

**Found by** independent testers (models), with `coordinator/recover-with-many-applications` and `scale/recover-many-applications`. With 1,000 unknown applications, no term survived the first inventory, and no cause was logged.

**Cause.** Each adoption splits a range of unknown ids and wrote the whole cluster record again. One inventory so made a log entry of quadratic size, which Ratis refused.

**Fix.** A batch keeps only its last cluster record, and adoptions may start a new batch at 256 KiB. A failed append is logged. The number of ranges now has a bound (`bug-reissued-ids.md`).
A new record type would be smaller, but followers of 0.1.0 could not apply it.

**Test.** `RolledBackLogTest.manyLostApplicationsAreAdoptedInBoundedLogEntries`.

**Cost.** None.
