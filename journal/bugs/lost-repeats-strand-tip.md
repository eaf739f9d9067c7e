# A tip whose two repeats were lost stayed pending for good

Found by a review of the core, and shown on real processes by an independent test under floods.

**Symptom.** Enforcement of tokens dropped a channel's tip from all pools, and the sender's cells were then lost for 170 s. The tip stayed pending without an attempt or a warning, and blocked its channel until a restart.

**Cause.** A process repeated a dropped tip at most twice, and a repeat ended after one series of bursts whether or not it had arrived.

**Fix.** Both limits are deleted: a repeat has bursts until the tip returns. They were meant to bound the trees that directories can draw from a sender. The retry delay and the count of 120 arrivals already bound what
dropping colluders can draw, so each repeat after the second now doubles that same delay. The simulator's invariant 9 checks that spacing in place of the count.

The limit also let `isOrphaned` use a verdict from before the predecessor's listing, which failed a tip whose predecessor had just been accepted. Only the verdict on a repeat that began after the predecessor was final counts now.

**Tests.** `TestRepeatLastsUntilItsMessageReturns`, `TestDirectoriesCauseTwoPromptRepeatsAndBoundedTrees` and `TestVerdictFromBeforeThePredecessorsListingFailsNoOrphan`.

**Cost.** A corrupt directory can draw about 150 trees a day from one tip instead of three bursts, which is as many as colluders that drop them.
