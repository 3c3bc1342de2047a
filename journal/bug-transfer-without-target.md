# `coordinator transfer-leader` reported a transfer that had not happened

**Found by** an independent tester (a model). Without an address, the command printed the old leader and exited with 0, also when the selected follower was paused and the leadership stayed.

**Cause.** The leader cannot tell a retried request for "any follower" from a new one, so it answered at once.

**Fix.** The command names the selected follower in a second request, which waits until that one leads or is no longer ready.

**Test.** `LeadershipTransferIT`, which fails without the fix.

**Cost.** One more request.
