# A backward step of a minute gave every node a gap

An independent test of the core found it.

**Cause.** After a step, the test for a gap began at time 0, so any removal was a claim.

**Fix.** It begins 30 s after the node's newest entry, unless the log has lost entries or that entry is under a minute old. In those cases the gap can still be needless.

**Test.** `TestStepBackCausesNoGapForWhatWasDelivered`.
