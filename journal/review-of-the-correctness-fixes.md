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
| The simulated operator takes the index's hash from one relay, where the command needs two | Repaired: it needs two of the epoch's directories |
| `failBackWithEqualSerial` sends a tip first, which avoids a needless gap in a network that has sent nothing | Kept, because [that gap is right](bugs/lost-links-cause-a-gap.md) |
| The test of inode numbers checks their variance, not their absence; rosters guarantee 48 tree rates, not 160 | They follow the product |

## The floor, the checkers' own tests and the later fixes

| Change | Verdict |
|---|---|
| A floor counts only from a tip's listing on | [Replaced](bugs/floor-passes-within-the-history.md). It still gave false reports, and checked neither a voided listing nor the history of a second one. Each listing is checked now |
| The checkers' own unit tests | Stricter than before. The changed delivery times only keep the new limit on a catch-up from firing too. No test had triggered four rules on the chain and two on skips; `chain_test.go` does |
| The tests of the roster's download | Unchanged, apart from a helper |
| The gateway and the router | Stricter: the gateway refuses to change a mapping's host, and `join` must print the address |
| `TestSecretFileGuardsItsTip` | As strict. Both commands must still refuse with `tip_retracted` |
| `TestCorruptOutboxIsAnError` damages two pages | It follows the product. `outboxparity_test.go` requires the repair of one |
| The tests of cancellation queue 192 fillers | As strict. Every check remains, the restart still has 23 pending tips, and no cancelled filler may be delivered |
| The merge of a desk that only one copy has given a new key | Stricter: `readmit --all` must not undo it |
| Rosters guarantee 32 tree rates, not 48 | It follows the product, which is a cost of the revocations' branches |
| The feeds' tests count releases, not admissions | As strict: the expected counts are the same, and a new test bounds the queue. A rate that does not grow releases 20 in a round, so the bound of 21 still tells them apart |
| The two tests that replace `TestRetentionFreesAFullDiskAndArchivesFirstWhatTheReserveHolds` | Stricter: a flood too must be archived first |
| An upgraded channel whose predecessor was not imported fails only after the directories' verdicts | It follows the product. The test still requires the failure and the channel's end, and now a busy answer before them |
| Three tests of `plan` ask for a higher p99 | They follow [the corrected model](bugs/plan-omits-window-of-single-tips.md). Those limits are inputs, and the expected recommendations are the same |
| The test of inode numbers waits between writes; the test of the nonce fails its temporary file too | As strict. The variance has the same limit, and a new test covers a burst |
| The test of a desk behind a burst limit permits 12 more probes | Weaker by one batch of the product's new size in doubt. A lasting doubt would still fail it |
| `TestMajorityVerdictErrorRates` uses that size too | As strict: its limits are the same |
| A later amendment without a tip delays `forward` for the full timeout | As strict: the times are still exact. It follows the product, in which each such amendment can now cost that timeout |
| Three known issues became limits in the README | No test changed. The first, a tip that a fork loses without a gap, is still a loss; it needs more faulty directories than a quorum tolerates |

## Leads and old bugs that were checked

- **`crash_time` ignores no second check.** The checkpoints have replaced that check. Under the rules of large networks, the estimator names 19 of 56 senders in `leave-on-accept`, against 11 of 55 without them.
- **No limit of 32,768 channel gaps remains.** `TestAnyNumberOfChannelsContinuesAfterATimeGap` continues 33,300 channels. It runs on the inbox with a log in memory, not on processes.
- **Gossip's rules against withholding** had no test. The mutations `supplier-penalty`, `supplier-turns` and `hedged-request` each fail one in `withholding_test.go`.
- **`bar-of-lost-keys` had survived,** because its test's message kept an early key. `TestReplayIsNotDeliveredEarlyAfterTheLossOfItsKey` fails under it.
- **Some random schedules run for minutes,** and the product does not spin in them. 90002482 and 90002496 pass after they have awaited a deferral of over 3 simulated hours, at 0.01 s per second.
  90002512, 90001980 and 90002280 add flooding colluders, advance at 0.1 to 0.2 s per second, and were not run to their end. The heap of the last grew to 0.9 GiB in 2,100 s, which is not traced.

## The checkers' later changes, and the README's limits

| Change | Verdict |
|---|---|
| The floor is compared with each listing | Stricter. It omits only floors of an epoch that has voided the listing. Its test fails under four mutations of the rule. A fifth, which drops the older exception for a base's floor, survives it, but can only add reports |
| [One named sender](bugs/one-named-tip-violates-p4.md) leaves P4 undecided | Weaker only for samples of up to three tips, where the violation was unfounded. Such a run exits with 0, as `inconclusive`. The test fails if the least count is 1 or 3 |
| The simulated operator needs two directories' hash of the index | It has the rule of `cutAtReplicated`. Where the command fails and advises `--rebuild-index`, it rebuilds at once |
| The open schedule of the lossy backlog permits late tips at desks with a budget | Weaker than needed: any number passed. It now permits under 10 deliveries. That one seed of 12 must show a bug that 5 of 36 have will often need new seeds |
| A merged shape's test of `plan`, the tests of `replace` and of forks with many revocations, and four kept schedules' seeds | As strict or stricter, by reading |
| The limit that [a fork can lose a tip without a gap](bugs/fork-loses-tip-without-a-gap.md) | Sound for rolled-back holders and replaced keys. It was not for directories that are appointed again, which is now fixed |
| The limit of needless gaps | Sound after a restart. After a fork, it shows only that some are unavoidable, but a gap that says "may" breaks no promise |
| The limit that a new tip follows its predecessors | It follows from P3. The threat model now lists it as an exception to P1 |
| The limit that a desk needs the service after 8 branches | Some bound is unavoidable, and 8 is a choice. It is a cost of a fix, and concerns only membership |
| `TestHalfOfTheNewestRosterRulesOutNoLossUnderTheEarlierOne` lost the case of a roster that is not kept | Weaker, as the product is: a roster whose relay count the registry never recorded now counts for nothing. A new test covers the recorded counts |
| The test of similar channels has 1,200 predecessors, and withholds an early one | Stricter |
| The other known issues that left the README | Each has a fix and a test in its journal file, including all four long fault tests. This review did not run those |
