# Inbox storage

## Problem

The log takes 200 to 500 appends a second of 4.2 KB, and about 16 key lookups per message. It must neither lose nor
repeat an entry. Keys must be found for 48 hours (86 million at 500/s), longer than the bodies are kept, in about
8 MiB of memory. The core may never wait for a sync.

## Options

Only the chosen design was built and measured. The others were rejected by arithmetic or by a failure case.

| Question | Rejected | Chosen |
|---|---|---|
| Engine | A B-tree such as bbolt: each random key dirties a page of its own, and mapped pages count as PSS | Append-only segments and sorted key files |
| Keys in memory | A hash table: 1.4 GB. A Bloom filter at 10 bits a key: 108 MB | One 8-byte fence pointer per 8 KiB block: 1.35 MB |
| Key files per hour | Exactly one: a single late message per hour forces a rewrite of every hour, up to 1.4 GB per flush | A size ratio of at least 8 between an hour's files, at one more read per file for a miss |
| Torn or corrupt? | "A valid record follows, so it is corruption": wrong, because one write's pages reach the disk in any order | Proof of the sync: an index entry, a later commit's `synced_end`, or the manifest |
| When to write the index | On closing the segment: a damaged record of the open segment would lose its key | After each sync, without a sync of its own. It costs a second small write per commit |
| Progress | A record in each commit: a second path would still be needed for a quiet log | In the manifest every 30 s. After a crash, up to 30 s more is announced again |
| Age of a segment | Network time: the store has none while the log is quiet | The local time of the last write |
| Segment after a restart | Continue the old one: stale bytes past a truncation could be valid again | A new segment with a new checksum seed |
| Key that is beyond repair | Answer "found": silently loses new messages | Answer "not found" and log an error: at worst a duplicate of a removed entry |

## Measurements

docs/disk-format.md has the table (one run, on a machine with other load). At 200 messages a second, an append
(8.1 µs), one missed lookup (4.8 µs) and 15 recent ones (83 ns each) add up to 14 µs per message. The append figure is from
a saturated log, whose commits are larger than at 200/s, so it understates the share of the sync.

Paging reached 570 to 657 MB/s in two runs. In a profile of it, 55% is the SHA-256 with which `message.ParseTrusted`
recomputes the ID, and 20% is `pread`. Storing the digest in each record would remove the hash, but needs a constructor
of `Message` that trusts an ID. Paging is not on the critical path, so that was not done.

## What failed

- Recovery first allocated an index for 32,768 entries whatever the segment's size. The tests took 25 s on two cores
  with 300 cases per property and coverage on. With the buffer bounded by the file sizes, 200 cases and no coverage they take 6.3 s;
  the three changes were not timed separately.
- The model test passed on its first run, which proves little, so 11 bugs were inserted one at a time: no sync of
  records or of key files, no rewrite in recovery, no epoch bound, retention ahead of the keys, progress or keys ahead
  of the records, deletion before the manifest, a skipped channel gap, a merge that ignores a damaged block, and no
  directory sync at start-up. The tests caught 10. The last needs a kill between a rename and its sync, and then a power
  loss; it now has a test of its own.
