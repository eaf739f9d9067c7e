# After network time had stepped back, delivered tips were reported as failed

An independent test of the clocks suspected it from reading, and `TestGapAndRemovalFromBeforeABackwardStepFailNoLaterBroadcast` confirmed it. It has not run on real processes.

**Cause.** The outbox compared the end of the latest time gap or removal with the time of a submission. After the step, an old one seemed to follow every new submission.

**Fix.** A gap or removal that the log already had at the submission does not count.

**Open.** Across a restart the node does not know that order. Until network time has caught up, a restart therefore still fails the pending tips as unconfirmed, and ends the channels.
Left to try: store both times with each record and channel. Expected failure: `TestGapFromBeforeABackwardStepFailsNoBroadcastAfterARestart`.
