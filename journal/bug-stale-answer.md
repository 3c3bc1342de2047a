# The earlier answer of a stopped server proved a loss

**Found by** an independent tester (a model), with `client/stale-answer`. A server answered that it had nothing, received the blocks by repair while the client was cut off,
and made a planned stop. The read threw `DataLossException` for intact data.

**Cause.** The second pass of a search accepted the first-pass answer of any server that was down. That was [deliberate](reader-search.md), so that back-to-back waves would not hide a loss.

**Fix.** Each pass needs a new answer from every member. That alone is not enough: a second pass that waits for a server can be deceived in the same way as the first.
So a pass in which a server was down or a request failed cannot be the last.

**A wrong test.** `ClientReadTest.reportsLossWhileWavesKeepOneServerDown` required the bug: server 5 stopped before server 4 returned, which the client cannot tell from the case above.
In its replacement, `reportsLossBetweenTwoWaves`, the next wave starts to drain when the previous one has returned, as in an upgrade. The limit of 2 s is the same.

**Tests.** `LossProofTest.ignoresTheEarlierAnswerOfAServerThatIsDown` and `ignoresAPassDuringWhichAServerWasDown`.

**Cost.** If there is no moment in `read.timeout` at which all members are up, a real loss gives `DataUnavailableException`, as the guarantees state.
