# One bad page of a key file withheld new tips

Found by an independent attempt to break the store's fixes.

[The fix of failed reads](read-outage-hides-intact-tips.md) left a lookup undecided if its block was unreadable. For the present hour that withheld new tips too, and deleting the file did not help, because the node kept it open.
Before that fix, one damaged block instead delivered removed tips twice.

A key file now ends with the XOR of its blocks, which restores any one, for 8 KiB per file. After a failure the node reads by path, and so notices a deletion.
[The loss of more than one block](unopenable-key-file-prevents-start.md) is open.

Tests: `TestParityRestoresOneBlockOfRemovedKeys` and `TestUnreadableKeyFileBlocksLookupsOnlyUntilItIsDeleted`.
