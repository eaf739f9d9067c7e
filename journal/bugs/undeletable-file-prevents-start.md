# An obsolete file that could not be deleted prevented the start

**Found by** reading the store, in an independent test.

**Cause.** The deletion of unlisted files stopped at the first error, which also kept all later ones on the disk, and the start failed with it.

**Fix.** The node deletes the others, and starts. It retries the file every second, and names it in `storage_failed` meanwhile.

**Test.** `TestUndeletableFilePreventsNeitherTheStartNorOtherDeletions`.
