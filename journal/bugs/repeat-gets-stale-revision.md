# The repeat of a correction reported the previous revision

**Found.** By two independent tests, of the clients and under faults. The next correction then reused the revision.

**Cause.** The receipt combined the log from before the wait with a reservation that the delivery had removed. The command also stored a revision only together with a higher count.

**Fix.** The receipt has the revision of its own broadcast, from the reservation or the log.

**Test.** `TestRepeatGetsTheRevisionOfItsBroadcast`.
