# A minority accepted a tip while most disks hung

An independent test of the core found it: syncs hung at 8 of 14 relays, and the other 6 were then rolled back.

**Cause.** Only a sync that had returned an error stopped a relay from answering probes.

**Fix.** A sync that has run for 5 s counts as failing. So do lookups that have kept a relay from storing anything for 4 s.

That was incomplete, and its script had passed by chance: it later failed in 6 of 9 runs. A relay still answers for those 5 s, and the proof from its answers lasts 4 s more.
So while any outbound neighbor has not acknowledged a tip, the sender now waits until 10 s after its return. The script then passed 10 of 10 runs. A shorter timeout was rejected, because
[slow disks](bug-slow-syncs-count-as-failure.md) would count as down.

**Open.** If half of the disks begin to hang together, 1 sender in 256 has no such neighbor, and can still accept for 9 s. The tip is lost only if all other relays then lose their logs, far beyond the fault bound.
A build in which every sender waited those 10 s raised the median time to acceptance from 7.6 to 14.8 s, in `peak.toml` with 200 peers. It was not kept. `TestAcceptanceAwaitsHangingDisksOutsideTheNeighbors` is expected to fail.

**Test.** `TestBlockedCommitCountsAsFailing`, `TestAcceptanceAwaitsTheDetectionOfHangingDisks` and the schedule `acceptance-while-reads-fail`.

**Cost.** A relay with a very slow disk counts as down meanwhile. One neighbor can delay an acceptance by up to 7 s, but not that of a tip with an anonymous successor among 1,000 members or more.
In `peak.toml` with 1,000 peers, the p99 of acceptance rose from 20.3 to 20.8 s.
