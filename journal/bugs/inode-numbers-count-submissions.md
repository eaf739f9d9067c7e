# Open: sequential inode numbers count a desk's submissions

Found by an independent test of the outbox's fixes, on real processes. It had been suspected from reading.

**How it shows.** On Btrfs, the inode numbers and times of `outbox` and one segment gave the exact number of tips of 6 of 6 desks, after the erasure. By reading, ZFS and APFS do the same. ext4 reuses inode numbers.

**Cause.** Each write of the outbox creates a file. An idle desk creates one a second since the [fixed schedule](outbox-writes-name-sender.md), and each submission creates one more.

**What is left to try.** Write into the previous file and exchange the two, as the reserve does on a full disk. The old content must then be overwritten, which costs another sync. Nothing has been built.

Expected failure: `TestWritesOfTheOutboxUseNoInodeNumbers`.
