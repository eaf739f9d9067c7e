# A clean stop could store a tip as cancellable after it had left

Suspected by an independent test of the clients, from reading. It was not shown on real processes.

**Cause.** The daemon requested the last snapshot before it stopped the core's loop, so one more tick could start a burst. It also marked the file as from a clean stop if that snapshot had been refused, or the node had failed.
After the restart, `cancel` could then confirm a tip that had left. The [fixed schedule of writes](outbox-writes-name-sender.md) widened that, because an emission no longer causes a write.

**Fix.** The last snapshot follows the last tick, and only a file that has it counts as from a clean stop. It costs nothing.

**Tests.** `TestCleanStopStoresTheStateAfterTheLastTick` and `TestStopIsNotCleanIfTheLastSnapshotWasRefused`.
