# After a loss of all logs and a backward step, running nodes got a gap every 2 minutes

An independent test of [the fix for a hidden rollback](step-back-hides-rollback.md) found it. Each gap also failed the node's pending tips.

**Cause.** Relays claim the lost interval for nodes that were down during the step, and it ends in the future. Every new link therefore seemed to claim something new, and the vote proved it again.

**Fix.** At a node that is current, a new link's claim starts no vote if it ends in the future.

**Test.** `TestLossBeforeAStepBackGivesNoGapsAtLaterLinks` and `TestPromisesHoldWithWrongClocks/StepBackWithAllLogsErased`.

**Cost.** None measured. Until network time has passed that claim, a node that catches up still gets [a needless gap](complete-log-gets-gap-and-loses-channel.md), because no neighbor can list what it has lost.
