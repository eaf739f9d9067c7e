# Sequential inode numbers counted a desk's submissions

Found by an independent test of the outbox's fixes, on real processes. It had been suspected from reading.

**How it showed.** On Btrfs, the inode numbers and times of `outbox` and one segment gave the exact number of tips of 6 of 6 desks, after the erasure. By reading, ZFS and APFS do the same. ext4 reuses inode numbers.

**Cause.** Each write of the outbox creates a file. An idle desk creates one a second since the [fixed schedule](outbox-writes-name-sender.md), and each submission creates one more.

**First fix.** Each write that added no record also created and removed 0 to 3 empty files, at random. By calculation, the count then had a standard deviation of 9 after a minute and 67 after an hour.
A later independent test noted that this is little: a burst of 20 tips stood out against a segment that was a minute older.

**Fix.** Each second of uptime is now due 1 to 4 files, and the outbox's writes count toward them. Empty files make up the rest, and are renamed as a write's file is. So the count has the same distribution whatever the desk has sent,
once it has run for two thirds of a second per request.

| Rejected | Reason |
|---|---|
| Exchange two files instead of creating one | It costs another sync, and Btrfs also numbers a directory's entries in sequence, so the renames would be counted instead |
| Let a submission await the next scheduled write | Each tip would take half a second longer, and a client that submits in turn could send only one a second |
| Omit a later scheduled write | Others can time that |

**Tests.** `TestFilesThatAnIdleOutboxCreatesDoNotShowTheNumberOfWrites` and `TestBurstOfRequestsAddsNoFilesToTheOutboxInTheLongRun`. Only the first fix was run on Btrfs.

**Cost.** 1.5 more empty files a second, without a sync.

## The change counter

The outbox is now [overwritten in place](../disk-writes.md), so no write creates a file, and the empty files and their tests are gone.

But an inode also counts the writes of its file. After 50 and 70 overwrites, `debugfs` showed the versions 52 and 72 on ext4 (Linux 7.3), and Btrfs the same sequences.
The nonce file was always overwritten in place, so its count less the uptime in seconds gave the requests in earlier releases too.

**Fix.** Each process draws a probability for each of the two files, and precedes a scheduled write by a decoy of one byte with that probability. The count is then uniform over a range as large as the uptime,
so by calculation a tip shows in about 3 of as many cases as the desk has run seconds. Repaying each request by an omitted decoy was rejected, because ext4 merges the writes within a tick of its clock.

**Test.** `TestChangeCountersOfTheInodesDoNotCountRequests`.
