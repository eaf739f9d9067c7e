# A tip that awaited a stalled disk left as the stall ended

Found by an independent test of [the deferral](short-outage-names-sender.md), on real processes: after a stall of 7.3 s, 4 of 4 tips left at once, and a probe had shown only their desk as down.

**Cause.** The log counts as failing after 5 s, and an outage began only 3 s after that. A stored tip is sent throughout such a stall, but a new one awaits its write.

**Fix.** After a write of the outbox that took over 3 s, each tip or renewal that has awaited a write is deferred. The outbox is written every second, so that covers a quiet network too.
Counting every slow write as an outage was rejected, because a disk that is always that slow would then end each burst.

A second independent test saw by reading that such a disk deferred each renewal again, and so for days. A renewal that follows a deferral is now exempt.

**Tests.** `TestBroadcastWhoseWriteStallsIsDeferred` and `TestDiskWhoseWritesAllStallDefersABroadcastOnlyOnce`.

**Cost.** A desk whose three syncs of a write take over 3 s defers every anonymous tip once.
