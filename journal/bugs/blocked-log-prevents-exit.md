# A failed service did not exit while its log was blocked

An independent test suspected it by reading. The last error bypassed [the log's queue](blocked-log-stops-node.md), so a service manager saw a running process and did not restart it.

`node` and `operator serve` now write that error through a queue too, and wait at most 2 s for it. With a full pipe as standard error, both programs hung before and now exit with 1.

Test: `TestBlockedLogOutputDoesNotPreventAFailedNodesExit`.
