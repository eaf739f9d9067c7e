# Reviews of the tests that the correctness fixes changed

The verdicts are model-labelled. Each reviewer had not written the change.

## The inbox, gossip and the daemon

The changed tests were as strict as before, apart from the withdrawn delivery of unlisted successors, with three exceptions. Their author has restored all three, and that has not been reviewed.

| Test | What it had lost |
|---|---|
| The inbox's test of an outage of the directories | That an early tip is still offered after a crash and 26 hours. A mutation showed the loss |
| Gossip's test of a returning directory | The order of the logs, and the directory's absence |
| `TestSingleTipsAreDeliveredButPendingWithoutDirectories` | That successors are absent during the outage |

## The outbox

No changed test hides a failure. The daemon's tests no longer pinned the concealment at 5 s, and one does again. Three tests permit one more second before a write, which is the schedule.
In the [reverted deferral](bugs/short-outage-names-sender.md), `TestRetriedOneShotBroadcastStaysInWindowsAfterARestart` is vacuous, and `TestCrashDuringABurstKeepsItsTreesCounted` is weaker.

## The operator's tools

No test was weakened. The test of a download budget below the minimum now expects a warning, but checks neither its code nor that the minimum applies. The tests of a key rotation check only that members refuse the roster.

## The checkers

| Change | Verdict |
|---|---|
| The schedule of framing had a drain limit of 90 s | Weaker. It has 1,200 s again |
| Invariant 7 excused a tip behind a channel gap that a new epoch lists again | Too broad. It now needs a fork, under which that invariant used to be off. In `reordering-after-a-rollback-of-all`, one such tip had been accepted |
| A test of the outbox replaced the two schedules of an early acceptance | It covers less. Both are kept schedules again |
| `findLosses` counts every discarded history and permitted fork, and a loss ends the check of gaps without a cause | Weaker. A discarded history now needs the lost disks of half of the relays, and a gap before the first loss needs its own cause |
| `checkLateCatchUp` has no limit after a loss, or for a desk with a budget | Weaker. After a loss, the 30 s now count from the last absence or epoch, unless the peer has a gap for the tip. A desk with a budget has the drain limit, as before |
| Invariant 9 permits more than two repeats, with a doubling delay | Weaker on purpose. No scenario forces repeats. Each is one more burst of windows, within the limit of 120 arrivals. As stand-ins, 12 forced bursts named 0.4% (1.3) like 3, and a series of 30 released windows 0.2% (0.4) |
| The later marks of `postpone` | As strong: the control names 26.2%, against 25.5% before |
| Three pooled seeds of `signed-hour` | As strict: each passes alone |
| `AllowNeedlessGaps`, the repeated `join` of an earlier release, and `.ci/run` | Not weaker |

## The directories, the conversations and the queries

The directories' tests are as strict as before. Three of the others were not, by reading:

- The test of a flood of corrections looked up one marker instead of running the real count. It now runs a draft's count.
- The sample of `TestKeysChangeOnlyWithKeyVersion` did not exercise the new folding, and now does.
- The replacement of `TestOwnerIsErasedWithItsReceipt` does not check the owner's erasure. The owner is now a field of the receipt, so the outbox's tests of erasure cover it.

## The deferral, the windows, the forks and the log of revocations

Five further reviews read the tests that changed after fcd22ce9, and those of the web inbox. Most are as strict as before, or stricter. These were not:

| Change | State |
|---|---|
| A pending tip was excused after any fault in a large network | Repaired: its simulated sender must announce the deferral |
| A gap was excused by the product's own test for a fork | Repaired: the checker uses the forks that it has found itself |
| A directory that had handed over could forge two gaps | Repaired in the product |
| The test of the monitor's pace used only unlimited tips, and the first schedule of the missing issuer was gone | Both are restored |
| A run awaits no deferral of over 10 minutes, and submits no successor after its deadline | Kept. Schedules with the rules of 50,000 desks await theirs |
| The open schedule of framing became a test of the monitor's exclusions | Kept, because one seed in 140 showed the bug. Nothing shows its pending tips |
| `withheld-tip-164` and `NoTipIsAccepted` need `-long` | Kept. CI runs the first among 10 peers |
| The simulated operator takes the index's hash from one relay, where the command needs two | Not repaired |
| `failBackWithEqualSerial` sends a tip first, which avoids a needless gap in a network that has sent nothing | Kept, because [that gap is right](bugs/lost-links-cause-a-gap.md) |
| The test of inode numbers checks their variance, not their absence; rosters guarantee 48 tree rates, not 160 | They follow the product |

## Not reviewed yet

The checkers' own unit tests, the rule that a floor counts only from a tip's listing on, the changed tests of the roster's download, the gateway and the router, and `TestSecretFileGuardsItsTip`, whose other secret now has its own checksum.
