# A stalled reader of standard error stopped a node

Found by an independent test of the host.

Logging was synchronous, so after Ctrl+S the roster updater blocked at its next line and the node became stale.

`node` and `operator serve` now log through a queue of 1,024 lines, which counts what it drops and delays the exit by at most 2 s. A crash can lose the lines that are still queued.

Tests: `TestNodeRunsAndStopsWhileStandardErrorIsBlocked` and `TestBlockedLogOutputBlocksNoWriter`.
