# Retention could not free a full disk

Found by a reading of the documented limits.

Retention writes a key file and the manifest before it deletes a segment, so on a full disk it needed a person.

The log now keeps `inbox/reserve`, which grows with the unwritten keys and the manifest. If a full disk blocks a removal, the reserve is deleted, commits wait, and the keys are written without a merge.
Another program can still take that space first. The cost is 128 KiB to about 4 MiB of disk.

Test: `TestRetentionFreesAFullDisk`.
