# A sender took its own relisted tip for a fork

Found by an independent test of the core, on real processes. An unsent tip failed, and all channels of its desk ended as if it had been restored.

**Cause.** An epoch voided three accepted tips of a channel, which were listed again. The restarted desk had a record of only the first, because a client had seen the other acceptances.
It took the first for the channel's latest listing, and the second for an unknown successor.

**Fix.** While a channel's latest accepted tip has no position, the listing of an earlier one is ignored. The check of the stored channels also waits until the node has offered the void tips again.
It could otherwise end a channel whose last tip is about to be listed. That second part was found by reading, and has no test.

**Test.** `TestRelistingOfAChannelIsNotTakenForAFork`.
