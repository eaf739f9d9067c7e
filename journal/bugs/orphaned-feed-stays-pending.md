# A feed whose predecessor the chain had lost stayed pending without end

An orphan failed 128 heights after its latest rejection. A public one is repeated every few seconds without limit, so that height never came, and the feed kept taking tips that nobody got.
A rebuilt index ended a channel only if it had nothing pending.

**Fix.** The heights count from the first rejection of a repeat that began after the predecessor was final. A broadcast whose predecessor lies before `IndexStart` fails at its next decision, with its successors.

Tests: `TestFeedEndsIfEachRepeatIsAnOrphan` and `TestFeedEndsAtOnceIfARebuiltIndexLacksItsPredecessor`.
