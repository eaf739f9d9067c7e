# A broadcast was accepted before returning nodes could skip its predecessor

Random fault schedules found it: `channel-denied-beyond-the-bound` failed with 9 of the simulator seeds 1 to 80.

**Cause.** A returning node cannot skip a removed predecessor that the message does not state as final until 5 neighbors have delivered the message. The sender
allowed 45 s for that and then accepted, although it had learned nothing meanwhile.

**Fix.** Such a broadcast fails, which means unconfirmed. So does one that the sender's own retention has removed, which used to be accepted for 10 more seconds.

**Tests.** `TestBroadcastFailsIfAnUnfinishedPredecessorWasRemoved`, `TestMessageThatRetentionRemovedJustBeforeItsAcceptanceFails` and the schedule
`channel-denied-by-half-of-the-neighbors`. The first schedule passed with all of the seeds 1 to 80.

**Cost.** More broadcasts fail among those that were pending for longer than retention.
