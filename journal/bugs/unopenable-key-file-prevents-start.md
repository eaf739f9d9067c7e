# A key file that was lost as a whole blocked or repeated tips

**Found.** By an independent attempt to break the store's fixes. `EIO` on opening a key file first ended the start, and then
kept the node from becoming ready. If the file was deleted, tips could come twice.

**Cause.** Once retention has removed the records, nothing else said which of that hour's tips were delivered.
[Parity](bad-key-page-stops-delivery.md) covers one block, and lies in the same file.

**Fix.** Before retention removes any of a key file's records, the store writes a mirror of it. A block that the file and its
parity cannot supply is read there, and the file is then written anew.

**Rejected.** Answering "already delivered", since the sender's own lookup would then accept an unsent tip. Rejecting that
hour's messages with a time gap, which loses every new tip until the hour ends.

**Limit.** If both files are unreadable, the node still delivers none of that hour's tips, and if both are destroyed, tips
can come twice. A full disk postpones the mirror.

**Tests.** `TestMirrorReplacesALostKeyFile`. `TestUnreadableKeyFileBlocksLookupsOnlyUntilItIsDeleted` has the case without a
mirror.

**Cost.** Keys of removed records take 32 bytes instead of 16.
