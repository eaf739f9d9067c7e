# After network time had stepped back, delivered tips were reported as failed

An independent test of the clocks suspected it from reading. On real processes, a restart after the step failed a delivered tip and ended its channel.

**Cause.** The outbox compared the end of the latest time gap or removal with the time of a submission or checkpoint. After the step, an old one seemed to follow every new submission.

**Fix.** A gap or removal that the log already had then does not count. Keeping that in memory left the bug after a restart, so version 5 of the outbox stores both times with each pending tip and with the checkpoint.

**Cost.** 16 bytes per record. A removal causes a checkpoint at a desk with an open channel. A loss within the last 10 s before a restart with a step still ends the channels.

**Tests.** The tests with `Step` in their names in the outbox's `removal_test.go`, and `TestPromisesHoldWithWrongClocks/StepBackToBeforeAGap`.
