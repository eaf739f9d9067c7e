# The reserve did not cover the key files of many hours

Found by an independent attempt to break the store's fixes.

[The first reserve](retention-cannot-free-full-disk.md) counted 16 bytes per key, but each hour's key file also has fixed blocks. With keys of 8 hours, retention still could not free a full tmpfs.
It now adds 32 KiB for each hour that has unwritten keys.

Test: `TestRetentionFreesAFullDisk`.
