# Two schedules of a feed fail in some runs

**Open, and not analyzed.** Both passed in two runs of CI, and failed in a third. In six concurrent runs of only these two, they failed twice, always together, so load is not the cause.

| Scenario of `TestStoredTipIsAccepted` | Failure |
|---|---|
| `UnsentFeedAndReadErrors` | 100 s after its read errors had ended, the sender still had 250 pending tips in its pool, and no other node had any |
| `RunningFeedCutOffBeyondHistory` | A tip of the feed failed, which ended the feed. The scenario permits some such failures, and yet requires the feed to continue, so the test may be wrong |

Both still run with their limits. CI logs exactly these two failures as expected, and fails on any other.
A review rejected the first form of that, which would also have passed lost tips and further failures. All 250 tips must now be pending, and the failure must be the only one.
