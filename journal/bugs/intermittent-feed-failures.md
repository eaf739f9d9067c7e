# Two schedules of a feed failed in some runs

Two scenarios of `TestStoredTipIsAccepted` failed in about a third of the runs. A feed releases its tips once per round, so the phase of the wall clock decided which of them had left before the fault.

| Scenario | Cause | Fix |
|---|---|---|
| `UnsentFeedAndReadErrors` | The first tip was in the sender's log, and so returned to its pool at the restart. After 15 s of read errors, the node answered every request for it with no body. A link offers a tip once, and the outbox does not repeat a pooled one, so all 250 waited for a new link | An entry whose body the log has lost leaves the pool, and the outbox repeats it |
| `RunningFeedCutOffBeyondHistory` | The floor had passed the listing of some tips, which failed as documented. That ended their feed, although their successors were accepted. The test passed if its last submission came before those failures | Such a failure leaves the channel open if the listing is known, or a pending successor will show it |

The first scenario had a third outcome. If the tip was delivered in the last milliseconds before the stop, the reader met it only during the read errors, and got the documented gap.
The scenario now waits until the reader has that tip, so every run takes the path that failed.

**Tests.** `TestUnreadableEntryLeavesThePoolAndIsReplacedByARepeat` and `TestChannelOutlastsAFailureInAGapIfASuccessorIsPending`.
