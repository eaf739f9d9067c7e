# Sequential inode numbers counted a desk's submissions

Found by an independent test of the outbox's fixes, on real processes. It had been suspected from reading.

**How it showed.** On Btrfs, the inode numbers and times of `outbox` and one segment gave the exact number of tips of 6 of 6 desks, after the erasure. By reading, ZFS and APFS do the same. ext4 reuses inode numbers.

**Cause.** Each write of the outbox creates a file. An idle desk creates one a second since the [fixed schedule](outbox-writes-name-sender.md), and each submission creates one more.

**Fix.** Each write that adds no record also creates and removes 0 to 3 empty files, at random. By calculation, the count then has a standard deviation of 9 after a minute, 67 after an hour and 330 after a day.
A desk that has sent far more tips than that still stands out, but is [a busy desk](../../docs/threat-model.md#where-p4-does-not-hold-a-busy-desk).

| Rejected | Reason |
|---|---|
| Exchange two files instead of creating one | It costs another sync, and Btrfs also numbers a directory's entries in sequence, so the renames would be counted instead |
| Let a submission await the next scheduled write | Each tip would take half a second longer, and a client that submits in turn could send only one a second |
| Omit a later scheduled write | Others can time that |

**Test.** `TestFilesThatAnIdleOutboxCreatesDoNotShowTheNumberOfWrites`. On Btrfs, ten series of 60 writes took 142 to 167 inode numbers each.

**Cost.** 1.5 more empty files a second, without a sync.
