# One removal made the next one fail

**Found by** an independent tester (a model), with `scale/remove-decommissioned-servers`, and by 2 of 60 seeds of the simulation's overlapping faults.
`faro server remove` refused a server for which `decommission --wait` had just succeeded.

**Cause.** A removal or failure makes each decommissioned server check its copies again, and it does not count as decommissioned meanwhile. The check is needed: the removed server may have had one of them.

**Fix.** The leader answers `UNAVAILABLE` for a live server that had finished once, so the command retries until the check ends or its timeout expires.

Two leads in the same command were also real. A repeated removal of a server with a numeric name removed the server with that id; such an id is now refused as an id, also if it is issued later.
A server whose new id a recovery had lost was refused without a remedy; the message now names the command. It is not admitted automatically: directories hold no name,
so the leader cannot tell it from another server's disks under the wrong name, and a recovery is documented not to replay removals.

**Tests.** `ServerRemovalTest`, each of whose tests fails without its fix.

**Cost.** One additive field in the Raft state. A new leader does not know that the server had finished, and refuses until its check ends.
