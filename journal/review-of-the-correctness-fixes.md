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

## Not reviewed yet

- **The checkers:** the exceptions of the new limits under `require_recovery`; a new exception of invariant 7 for a tip that a new epoch lists again; invariant 9, which permits repeats with a doubling delay instead of two;
  the pooled seeds of the control `signed-hour`; and the later marks of the behavior `postpone`.
- **The open schedules:** that of framing has a drain limit of 90 s instead of 1,200 s, and so shows a weaker symptom. A test of the outbox replaces the two of an early acceptance.
  `TestNewMonitorIssuesTokensWithoutTheOperator` tolerates a long wait for an answer.
- **The fault tests:** `AllowNeedlessGaps`, and the repeated `join` of an earlier release.
- **The conversations:** `TestRepliesReportTheGapsAfterTheirTip`, `TestRetractionLastsAsLongAsItsTip`, `TestImitatedFramesAreOrdinaryTips`, `TestTokenAndItsSessionsEndOnlyByRevocationOrANewAPIToken`,
  `TestInboxOpensAPinnedTipByItsLinkAfterRetention` and `FuzzParse`.
