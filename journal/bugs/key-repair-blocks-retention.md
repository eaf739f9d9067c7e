# A damaged key file kept retention from freeing a full disk

An independent test of the store suspected it by reading.

**Cause.** Retention removes nothing until damaged key files are rewritten, and the reserve had no room for that.

**Fix.** The reserve also covers the largest key file. Removing first was rejected, because the removed indexes may have the only other copy of a key.
Several large files that are damaged at once can still exceed it. The node then warns `storage_failed` until space is freed.

**Test.** `TestRetentionFreesAFullDiskWithADamagedKeyFile`. Its first version passed without the fix, because unflushed keys had enlarged the reserve.
With the script, 10 of 10 old segments remained after 60 s, and none does now.

**Cost.** 12 MB of disk at 200 tips a second.
