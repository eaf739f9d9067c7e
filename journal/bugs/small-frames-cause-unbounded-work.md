# A neighbor's small frames caused unbounded work

**Found by** an independent test with a misbehaving member, for the first row. The others are from reading each frame type, and were not shown on real processes.

**Cause.** Windows bound offers, requests, bodies and pushes, but nothing bounded the frames between them, or the links that renew the windows.

| Frame | Work | Bound, per link and 250 ms |
|---|---|---|
| Any | A scan of the link's offers and of the missing tips. 2 Mbit/s of empty frames took a relay to 98% of a core | After 32 frames that add no tip, only the sweep scans. 2,048 without a request or body close the link |
| Bitmap, epoch, loss | Parsing, or up to five signatures | They count as 8 and 64 such frames |
| Request for an unknown tip | A search of all hours' keys, without any cost in upload | 8. The others wait |
| Heads, lists | The signatures of 64 replayed checkpoints | A checkpoint that would change nothing is not verified |
| Request for lists or roster entries | 64 KiB every 25 ms, whatever `upload_mbit_s` was | The next reply awaits their transmission, for up to 300 ms |
| Hello | Heads, the pool's offers and 48 bodies at once | A member opens 4 links, and then one in 2 s |
| Bodies | [A key file for any hour](signed-hours-exhaust-descriptors.md) | |

`wire.ParseFrame` also omitted the signatures of pushes. Only the simulator uses it.

**Failed attempt.** Awaiting a list's whole transmission held up a new tip's predecessors for longer than their requests' timeout on a very slow uplink.

**Not bounded.** An offer of a tip whose key is on disk costs a read for 13 bytes, and the transport verifies up to 256 KiB of bodies before gossip closes a link that has sent them unrequested.

**Tests.** `core/gossip/work_test.go`, `TestOnlyACheckpointThatCanChangeTheChainIsVerified` and `TestParseFrameVerifiesPushes`.
