# Writing less to the disk

## Problem

A study of d30afc45 measured 9 GB a day at an idle node, and 110 GB for 71 GB of tips, with 19 syncs a second. Disk work was 0.58 of a node's 2.9% of a core.
The targets were 2 GB a day, and 1.2 times the payload at 200 tips of 4,096 bytes a second.

| Cause | Per second |
|---|---|
| The outbox was replaced by a rename, with 15 KB of padding | 3 syncs, 2 of them with a commit of the file system's journal |
| Each commit of the log synced the segment and then its index | 8 syncs |
| A relay synced each checkpoint's file and its directory | 2 syncs for each |
| A relay appended and synced each batch of mixed cells | 2.7 syncs with the one-round trees among 50,000 (calculated) |

## Method

`treecast-lab cost` ran 8 nodes, and one had its own ext4 on a loop device, whose counters include the journal. ext4 counts two flushes for a sync that commits its journal.
CPU times come from three simultaneous runs of 12 nodes each, on 3 cores of a busy host.

## Each change by itself

These builds differ only in the change, and have the trees of d30afc45. Bytes are from one run of 30 s with a retention of 64 MiB, without the file of mixed cells.

| Build | Idle: GB/day, flushes/s, % of a core | Loaded: kB/s, flushes/s | Loaded: % of a core | Wake-ups/s |
|---|---|---|---|---|
| Before | 9.1, 5.1, 1.40 | 1,295, 28.7 | 3.30, 3.20, 3.06 | 256 |
| Outbox in place (dd27ed61) | 2.0, 1.6, 1.20 | 1,201, 25.0 | 3.18, 3.02, 2.91 | 246 |
| And one sync per commit (ed37d355) | 1.7, 1.5, 1.23 | 1,030, 11.7 | 2.97, 2.84, 2.79 | 201 |

The median from release to 99% was 0.47 to 0.52 s in all nine runs. The idle figures of the last two differ probably because a run of 30 s has one or two full writes.

## Result

One run each, of 120 s apart from the first figure, with the default retention. "Now" is 4a5a9414, with the one-round trees. The payload is 819 kB/s.

| | d30afc45 | Now | Target |
|---|---|---|---|
| Idle, GB/day | 9.0 | 1.9 | 2 |
| That with the mixed cells, at the full pace | 15.3 | 2.1 | |
| Loaded, times the payload | 1.57 | 1.24 | 1.2, missed |
| That with the mixed cells | 1.68 | 1.27 | |
| Loaded, flushes/s with the mixed cells | 38 | 12 | |

A trace showed 7.1 syncs a second: 3.2 of the segment, 1.8 of checkpoint files, 1 of the outbox and 1 of the mixed cells. The skeleton has 5.
Segments take 852 kB/s, checkpoint files 14, the outbox 15 and the index 8. Nearly all of the other 125 are the journal's blocks and partial pages.

## The outbox

A scheduled write must not depend on what the desk has sent, and 2 GB a day leave it about 16 KiB. But the sealed receipts alone take 15 KB, and a pending tip 4 KB more.

| Option | Verdict |
|---|---|
| Two slots with the whole snapshot | 20 KiB a second, and a pending tip makes the write larger. Not built |
| Patches on a base that is rewritten rarely | The base keeps an erased tip until then. Not built |
| A part of the sealed receipts in each write | Each part needs its own redundancy, and its own test of torn against damaged. Not built |
| Tips in an area that only submissions write | On a file system that copies on write, the age of those blocks dates the last tip. Not built |
| **A small root with keys, and an encrypted body** | Chosen |

A tip's sealed receipt enters the body with the submission, so that its concealment only drops a record from the root. The root's second copy is written without a sync.
That erases the previous root from the page cache at once, and costs no block, because the next write replaces the same pages before it syncs them.

- A submission takes 4 syncs instead of 3, but none commits the journal. The body could share the root's sync, but a failure would then leave the outcome unknown, and the client without an answer.
- A sealed receipt outlasts its 2 minutes by up to 50 s. Only the idempotency key opens it.
- Writes are constant up to about 22 records and 8 tips of the largest size. Before, every pending tip made them larger.
- The code that erases within a file of version 8 on a full disk stays, as part of the migration. The plan was to delete it, but a desk that upgrades on a full disk has no room for the new file.
- The test that fails the power at each step found an older fault: a start could trust a nonce that was only in the page cache, and a power failure then ended the channels.
- The first version overlooked [the inode's change counter](bugs/inode-numbers-count-submissions.md).

## The log

The index's sync proved that the last commit was not torn, and kept the key of a damaged record. Notes in the next commit now do both. A note repeats only the entries of records in other sectors.
A quiet log syncs its index after 0.75 s. What remains is [a power failure within that time](bugs/destroyed-entry-is-delivered-again.md), together with damage to that very commit.

Checkpoints are written twice, as a note and to their file. Pointing into the segments instead would tie two retentions together, to save 1.7% of the payload.

A C program measured one commit of 220 kB in each way, twice:

| Way | Extra kB | CPU, µs | Verdict |
|---|---|---|---|
| Append | 24.6 | 318, 330 | As before |
| `fallocate` first | 16.4 | 298, 294 | Chosen |
| That with `O_DIRECT` | 16.4 | 189, 173 | It would save 0.05% of a core, but a read of recent history would reach the disk. Not built |
| Overwrite a removed segment | 4.1 | 279, 274 | It would give about 1.19 times the payload (calculated), but only once retention has begun, and recovery would face stale tails. Not built, and the best next step |

The reserve grew by a sixteenth of each commit until it had 20 MiB, for amendments that only old segments leave uncounted. It no longer does (1b50d44b), which saves 51 kB/s in the first 7 minutes (calculated).

### A checkpoint that meets no commit

On loopback a round's tips arrive within half a second, so most checkpoints still have their file synced. Letting them wait up to 500 ms for the next commit (ae8722f8) gave 1.21 times the payload, and 8.7 flushes instead of 10.9.
It was reverted. Among 24 real nodes at 70 tips/s, the median wait for acceptance rose from 7.46, 7.53 and 7.51 s to 7.81, 7.86 and 7.79 s.
In a large network gossip outlasts a round, so checkpoints should meet a commit anyway. That is not measured.

### The commit interval

| Interval | Release to 99% of 2,000 simulated peers: p50, p99 | Real nodes on loopback: p50, kB/s, % of a core |
|---|---|---|
| 250 ms | 1.16, 1.52 s | 0.51 s, 1,000, 2.67 |
| 125 ms | 1.07, 1.43 s | 0.39 s, 1,042, 2.83 |
| 60 ms | 1.04, 1.44 s | |

Each is one run. The interval stays at 250 ms: 125 ms gains 2% of the main job's latency for 6% more CPU time, and with continuous arrivals for about 10% more bytes.
