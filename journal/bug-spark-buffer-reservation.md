# A map's buffer could hold twice its reservation

**Found by** a model that read the code.

**Cause.** The buffer charges its bytes and 24 bytes for each segment against one reservation, and keeps both kinds of arrays after a drain. Large records filled it with pages, and
small ones after them with segment arrays.

**Fix.** An allocation that takes the total above the reservation drops the pages and array capacity that the current fill does not use.

**Test.** `PartitionedBufferTest.staysWithinItsReservationWhenRecordSizesChange`.

**Cost.** Arrays are allocated again after record sizes have changed.
