# An undeletable file kept the order of the history unsaved

**Found.** By an independent reading of the store.

**Cause.** The node wrote `inbox/history` only after a round of maintenance without any error. While an obsolete file could not be deleted, a crash therefore moved fetched history above newer tips.

**Fix.** Only a full disk postpones that write.

**Test.** `TestUndeletableFilePreventsNeitherTheStartNorOtherDeletions`.
