# A key file that is lost as a whole blocks or repeats tips (open)

Found by an independent attempt to break the store's fixes.

After the fix of failed reads, `EIO` on opening a key file ended the start. That is fixed (`TestUnreadableKeyFileBlocksLookupsOnlyUntilItIsDeleted`).

**Open.** Once retention has removed the records, nothing else says which of that hour's tips were delivered. While the file is unreadable, the node delivers none of them and is not ready.
If it is deleted, or several of its blocks are damaged, tips can come twice.

[Parity](bug-bad-key-page-stops-delivery.md) covers one block. Answering "already delivered" was rejected on paper, since the sender's own lookup would then accept an unsent tip.
Left to try: let the inbox reject that hour's messages and record a time gap.

Expected failure: `test/repro/core/unopenable_key_file_prevents_start.py`.
