# One bad sector in the outbox cost a desk its pending tips

**Found by** a review of the manual's list of failures, together with [the same bug in the manifest](damaged-manifest-prevents-start.md).

**Symptom.** A node refused to start if a byte of `outbox` was damaged or unreadable, or if its nonce file was unreadable. Its user had to delete the outbox, with every pending tip and channel.

**Cause.** The file has the only copy of those, and had no redundancy.

**Fix.** 4,096 bytes of parity follow the document, and restore any one page. The start tries each page against the document's checksum. An unreadable nonce file marks the outbox as restored, which ends the channels and keeps the tips.

That first caused a regression, which an independent test found on ext4 with a real bad sector. The node started, but the kernel reads a block before it overwrites a part, so every write of the nonce failed and all submissions hung.
After an `EIO`, the node now renames a new nonce file into place. That also covers a sector that fails while it runs. The test is `TestNonceFileWhoseBlockCannotBeOverwrittenIsReplaced`.

**Rejected.** A second copy, as in the manifest, would double a write that every node makes each second, and would not fit the reserve of an upgraded desk.
Starting with the records that are still intact would drop the others without anybody knowing which. So with two bad pages, the node still leaves that choice to its user, and its error says how.

**Tests.** `TestOutboxSurvivesTheLossOfAnyPage` and `TestUnreadableNonceFileMarksTheOutboxAsRestored`. `TestCorruptOutboxIsAnError` now damages two pages.

**Cost.** Each write has 4 KiB more, on top of at least 14 KiB. A write that falls back on the reserve of a full disk has no parity.
