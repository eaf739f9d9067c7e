# Open: a tip that the previous release has retracted can be corrected

**Found.** By an independent test of the clients, from reading.

**Cause.** The previous release kept no retraction beyond retention, and did not record one in the secret's file. After the upgrade, `correct` sends a correction of such a tip.
Desks that still have the retraction keep the tip retracted. A webhook that takes ninjs from another desk gets a new version of it.

**Why no fix exists.** That release wrote the same two lines for a retraction as for a correction, and its desk has nothing left of either. The two cases therefore differ in no stored byte.
Refusing both would end the corrections of all earlier tips. The changelog asks the sender to add the missing line.

**Test.** `TestTipThatThePreviousReleaseRetractedTakesNoCorrection` checks that step, and is expected to fail without it.
