# Storing checkpoints, and importing an earlier release's log

## Checkpoints on disk

A node stores up to 345,000 checkpoints a day, in any order, and reads them by position. The figures are arithmetic; only the last option was built.

| Option | Verdict |
|---|---|
| bbolt | It needs two syncs per write. Without them a power loss can destroy the whole file |
| An append-only log with an index in memory | The index takes 8 MB, as much as the rest of the store's heap, and a start must scan 1.7 GB |
| A file per 16,384 positions, with a table of offsets at its start | Chosen. It costs 8 bytes per position on disk, none in memory, and two reads |

The model test lost checkpoints in a power failure, because the manifest's rename survived and a new file's directory entry did not. The directory is now synced first.

## Retention on a full disk

Retention may remove only what the stored progress covers, and a progress is stored only after its entries. A backlog larger than the disk therefore deadlocked.
The first repair kept 32 values of the progress and ended segments at them. It failed in 1 of 3 runs, when the disk filled between two values. The store now turns
the synced entries after the last value into early keys, as a restart does.

## The import

Proposing the old log as ordinary pool entries would count as a flood, set aside every channel whose start has expired, and give desks no end at which to decide what is missing.
So the header has an import phase, which one directory feeds.

The design listed a successor without a predecessor whenever the log lacks that. After a hole in the middle of a channel, a desk could then deliver the later part first.
Such a tip now follows the last imported one. A channel without its start also bars that start from being listed later, for up to 4,096 channels and within the epoch.

The design also had desks mark positions as done by time. Matching by the log's keys is exact, so time decides only below the floor.

Desks first pooled only their last 32,768 entries, which [lost tips](bugs/early-importer-misses-tips.md).

In one run on a devnet of 6 nodes, 10,496 tips of 4 KiB were imported within 4 s, and the 381 pending ones were accepted 8 s after the start. No log had a duplicate or a gap.
The first such run hung: the devnet signed its first epoch only once its nodes were ready, and their open channels awaited that epoch.
