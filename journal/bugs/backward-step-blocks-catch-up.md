# After a backward step of hours, a desk never caught up

An independent test of the core found it.

**Cause.** A message whose hour was over one ahead was deferred, even if all neighbors had delivered it.

**Fix.** It is delivered if a quorum has it and it is at most a lifetime ahead, or if its delivered predecessor has the same hour.

**Test.** `TestChannelOfAFutureHourContinuesAfterAStepBack`.
