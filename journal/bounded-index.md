# Bounding the directories' index

## The problem

A study of d30afc45 measured 235 bytes per tip in the bbolt file, from 0.1 to 30 million tips. At 30 million, each listing wrote 13.5 kB, and a new directory stored 3,000 to 9,700 fetched IDs a second.
A year at 20 tips/s is 630 million tips, so 148 GB and 18 to 58 hours for a replacement. The targets were 10 GB, 1 GiB of memory and 15 minutes on links of 200 Mbit/s.

## The invariant

**A listing leaves the index only after every version that its sender may sign has a closed hour.** `format/chain/index.go` has both sides of that rule.

- Each record has the hour of its checkpoint, under the signed running hash. Position p expires once a record at least 2^24 positions later has an hour that lies over 91 days before the first open hour.
  The rule reads only the header and hashed records, so all directories agree, and a new one gets the hours with the index.
- A sender renews a tip that may have been listed for at most 90 days after the later of two hours: that of its first version, and that of a head which is within 2^24 positions of its first possible listing.
  Neither exceeds that later record's hour by more than one. A tip that is known never to have left is renewed without a limit.
- P2: a replay of any honest version is set aside for its hour. P3: a successor needs its predecessor in the index, and lies after it. So a taken sequence stays taken, and a channel whose listings have expired cannot start again.

[No bounded index keeps the old promise](bugs/index-grows-forever.md). What users lose: after 90 days **and** 16.8 million other tips, a paused channel ends and a tip that may have left fails, which its desk reports. A modified program can then repeat its own ID.
A network of 0.1 tips/s reaches that after five years.

## Options

Only the chosen ones were built. The other figures are calculated.

| What is kept | Verdict |
|---|---|
| All IDs, as 64-bit fingerprints | 7 GB a year, but a false match loses a tip, with a probability of 1% in the first year and more in each later one |
| All IDs, as 128 bits in sorted files | Over 16 bytes with the position, so over the target, and unbounded. The signed hash covers whole IDs in the order of positions, so a transfer could not be verified without a second hash and its migration |
| A fixed number of listings | A flood shortens the time, and the sender cannot bound how many listings follow while its last version is open |
| A fixed time alone | It ends the feeds of a small network whose whole index has a few megabytes |
| Times in the replicated state or the header | The state starts again with each epoch, so frequent appointments would stop the expiry. Stored headers have no version |
| **90 days after 2^24 listings, with the hours in the records** | Chosen. The hash chain simply continues, so an expiry only raises `IndexStart`, and the old hash stays valid |

| Where it is kept | Verdict |
|---|---|
| An LSM engine, such as Pebble | It needs the 32-byte ID twice, by position for the hash and as a key: about 80 bytes, or 14 GB. Every desk would carry the dependency |
| One hash table on disk | No memory, but a random page per listing and per fetched record, which was bbolt's fault |
| Merged sorted runs without filters | Almost no memory, but 4 to 8 reads per lookup, and merges that a new epoch must undo |
| **Independent segments of 2^20 positions** | Chosen. A record has 40 bytes, a table entry 4, and a Bloom filter 1.5 in memory. Nothing is merged, and an expiry deletes files |

The segment that is being written is in memory and in a journal. A write to a sealed one, after a new epoch or a replay, loads it again. Raft's state is in a second journal, and shares its bytes with the log in memory.
Each commit has one sync where bbolt had two. A mark that the next commit syncs tells damage from a torn write.

**The transfer** still verifies each chunk against the signed hash, from the end to the start, before it stores it. It used to await each chunk. It now asks all peers at once, and holds up to 192 chunks until their turn.
Copying segment files was rejected: their tables are not under the hash, so a receiver would have to rebuild them anyway, which it does at 1.6 million records a second.

## Results

On two cores of a shared host, one run each. At 20 tips/s the index stays at 178 million records, whatever the network's age: 2^24, 91 days, a day of open hours, and two daily steps of expiry and deletion.

| | d30afc45, from the study | Measured | At 178 million | Target |
|---|---|---|---|---|
| Disk | 148 GB after a year | 8.38 GB for 178 million, a third of them successors | 8.4 GB; 8.9 with only successors (calculated) | 10 GB |
| Memory | A map of the file | A node's peak was 470 MiB at 100 million. The benchmark's was 668 and 776 MiB at 178 million | Under 800 MiB | 1 GiB |
| Replacing one of four | 18 to 58 hours | 213 s for 100 million, and acceptance paused for 3.4 s | 6.3 minutes | 15 minutes |
| Replacing the only one | The same | 414 s for 100 million, in which nothing was accepted | 12.3 minutes | 15 minutes |
| Written per listing | 13.5 kB at 30 million | 289 bytes at 178 million, and 47 when its segment is sealed | | |
| Lookups and sync of 50 listings | | p50 4.5 ms and p99 6.5 ms at 178 million; 14 and 20 ms without the page cache | | |
| Start | | 0.5 s at 178 million | | |
| Migration | | 22 s and a heap of 288 MiB for a synthetic file of 20 million listings and 5.4 GB | | |

The replacements ran on real processes at 20 tips/s, with links shaped to 200 Mbit/s and no added delay:
`TREECAST_INDEX_LENGTH=100000000 go test ./test/faults -long -timeout 1h -v -run LargeIndex`. The rest is `go test ./internal/host/directorydb -run '^$' -bench Checkpoint -benchtime 1000x -index-length 178000000`.
With simulated round trips of 30 to 160 ms, 28 MB took 3.6 s from one source and 1.5 s from three, and 1.9 to 2.0 s if one of those withheld or forged.

## Wrong guesses

- **A window that changes by one chunk per answer oscillated,** and gave 6.7 MB/s of a source's 8.3. Each answer now sets it from its own response time.
- **Real processes still gave 5.3 MB/s.** I blamed the window's allowance for polling, and raised it without any gain. A socket takes only 16 KiB beyond its congestion window, and the driver wrote every 5 ms.
  A link with a large backlog is now written every millisecond: 30 s became 19 s for 4.5 million records.
- **A listing seemed to write 21 kB.** The journal's mark shared a unit of 1 MiB in the page cache with the snapshot, and the kernel counted all of it for each commit. Writing the header alone gave 289 bytes.
- **Deleting records as they expire** would strand a transfer, a replay or an epoch that starts from a slightly earlier checkpoint, so deletion lags by one expiry. A directory that is interrupted for longer needs a newer snapshot,
  which it used to refuse until it had applied its log. It now takes one above every height that it can have signed.

## What remains

- The size follows the rate. Three months at the peak of 200 tips/s would take 77 GB and about 5.5 GiB of memory (calculated). Merged tables would remove the filters' memory.
- A transfer that is still running when its sources delete its start, a day or more later, needs a new appointment.
- The expiry itself ran only in simulated time, with a least length of one chunk.
- `host/boltpage` no longer serves a running directory, and has lost its selective and concurrent checks. The operator's registry and the migration still check a whole bbolt file with it.
