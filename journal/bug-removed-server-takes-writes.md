# A removed or replaced server acknowledged writes, and then exited

**Found by** independent testers (models), with `upgrade/removed-server-*`, `upgrade/removed-servers-replicated`, `leads/removed-server-cut-off` and `history/replaced-server`.
Clients with an older map wrote to a process that had booted after its removal, or was cut off from the coordinators. It exited with code 3, and the blocks were lost.

**Cause.** Only a leader could tell a server of its removal, the server took writes until then, and its exit copied nothing.

**Fix.** A lease is excluded, because jobs must run without coordinators. `MembershipCheck` uses what the other servers know instead:

- A new process takes no writes until it has registered, or has waited 3 s and asked its peers. The `members` file gives it their addresses.
- Without a leader it asks eight peers for their map every second. A map that excludes it ends its writes and starts a copy of its blocks.
- If fewer than half answer, it announces that it is isolated, and writers take it only as their last choice.
- A refused server exits when the members have its blocks (`RemovalExit`). A client closes its connection to an address that the map has replaced.

**What failed on the way.** The review proposed to mark the acknowledgements of every server without a leader, and not to count one alone. In an outage of the coordinators all
servers would be marked, and each `disk` slice would go to a second server or search the fleet. It would not help released clients either. The mark therefore depends on the peers, and is in the phase notice,
where it steers the selection. A marker file for a finished decommission was not needed.

Two more testers (models) found gaps. The `members` file was not saved again after `coordinator recover`, and a map from before a recovery cannot prove a removal (`removedHostThatBoots...`, second variant).
And a client of 0.2.0 keeps its connection to a replaced process. Its writes are now checked if a watched server was replaced after its application began (`RepairTest.writeWithoutAFailureHashIsCheckedIfIts...`).
With `disk` durability there is no other holder, so only that client's code could avoid the replaced process.

**What no fix can prevent.** A client that reaches only an isolated, removed server still writes to it. Both see exactly what they would see if all other nodes were down, and then the write must succeed
(`lastServerTakesWritesWithoutAnyOtherNode`). The block is on that server's disk, which copies it before it exits, and [readers wait for that](bug-read-before-removed-server-exits.md).

For the same reason a start cannot take writes at once: until an answer or a timeout, a removed server sees what a member sees in an outage. The wait was always 3 to 5 s. It now ends with the first round,
after 1 s, if half of the peers answer and one of them has its map from a leader (`serverThatStartsWithoutALeader...`). Any peer would not do: two removed hosts that boot together would vouch for each other.

**Tests.** In `ServerIdentityTest`: the five tests from `serverThatIsCutOff...` to `removedHostThatBoots...`, which failed before, and `lastServerTakesWritesWithoutAnyOtherNode`.

**Cost.** Without a leader, a restarted server refuses writes for 1 s, or for 3 to 5 s if no peer has heard one. A removed server runs until its copy ends, or has stalled for 5 minutes. One additive file and one field.
