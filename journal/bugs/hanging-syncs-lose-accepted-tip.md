# A minority accepted a tip while most disks hung

**Closed by checkpoints.** A relay confirms only the height that it has synced, so no timeout stands in for durability. The tests are
`TestNothingIsAcceptedFromTheMomentThatHalfOfTheDisksStopSyncing` and `TestSyncedHeightNeedsEveryUnreplicatedMessageOnDisk`. The rest describes the state before checkpoints.

An independent test of the core found it: syncs hung at 8 of 14 relays, and the other 6 were then rolled back.

**Cause.** Only a sync that had returned an error stopped a relay from answering probes.

**Fix.** A sync that has run for 5 s counts as failing. So do lookups that have kept a relay from storing anything for 4 s.

That was incomplete, and its script had passed by chance: it later failed in 6 of 9 runs. A relay still answers for those 5 s, and the proof from its answers lasts 4 s more.
So while any outbound neighbor has not acknowledged a tip, the sender now waits until 10 s after its return. The script then passed 10 of 10 runs. A shorter timeout was rejected, because
[slow disks](slow-syncs-count-as-failure.md) would count as down.

That left the senders without such a neighbor, 1 in 256 if half of the disks hang. Now every sender waits, unless its outbound neighbors have all acknowledged the tip and are at least half of the relays.
For an anonymous tip the 10 s start no earlier than `retry_delay_ms` after its release, so that the acceptance does not show when it returned.

**Open.** From 1,000 members on, an anonymous tip waits for its second check instead, 11 s after its last release. If colluding leaves hold back all its copies for 1 to 3 s, that is up to 2 s too early.
The tip is lost only if half of the disks begin to hang just then and all other relays lose their logs, far beyond the fault bound. A wait that counts from the return would show that time.
Left to try: 9 s between the checks instead of 7, which needs new measurements of channels' anonymity. `TestSecondCheckAwaitsHangingDisksAfterALateReturn` is expected to fail.

**Test.** `TestBlockedCommitCountsAsFailing`, `TestAcceptanceAwaitsTheDetectionOfHangingDisks`, `TestEntryIsUnacknowledgedWhileTheNeighborsAreUnderHalfOfTheRelays`, `TestWaitForHangingDisksDoesNotShowTheTimeOfReturn`,
`core/hanging_syncs_outside_the_neighbors` and the schedule `acceptance-while-reads-fail`.

**Cost.** A relay with a very slow disk counts as down meanwhile. Among 200 peers, the median time to acceptance rose from 7.6 to 16.3 s in `peak.toml`, and its p99 from 4.2 to 11.5 s in `feed.toml`. Delivery is as fast as before.
Among 16 relays or fewer, one neighbor can cause that delay. The adversary's model of the acceptance time follows the wait, and the faults of `few-neighbors-repeat-a-proven-claim` come 9 s later and roll back 9 s more, because it would accept nothing.
