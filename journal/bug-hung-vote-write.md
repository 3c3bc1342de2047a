# A follower whose disk hung in its own election never exited

**Found by** `CoordinatorGroupIT.coordinatorWhoseDiskHangsExitsAndCatchesUp`, which failed once in about 25 runs.

**How it showed.** The logs had no clue, but the files did. The follower's `raft-meta` still had term 1, and its log had entries of term 2, written
3 s after the election. That is the timeout of one request.

**Cause.** The follower had become a candidate itself, and hung while it saved its own vote. Ratis 3.3.0 does not hold the server's monitor there, as it does for
every other write of the term. The winner's first request made the member a follower and then waited for the election's thread, forever. The later requests were answered.
`RaftFailureDetector` watched the count of answers, which kept rising, and the member was no longer an idle candidate.

A wrong guess was that the polling thread blocked, because the follower logged no missing leader. It had one.

**Fix.** The detector watches the oldest unanswered request.

**Test.** `DamagedStorageTest.hungVoteWriteIsAFailureWhileLaterRequestsAreAnswered` forces that order, and failed before. The integration test is unchanged.

**Cost.** None.
