# Queries, watches and pins

## Problem

At 200 tips a second, a tip left the inbox's list in 1.1 s and the log in 80 minutes. Search had only words, missed "São Paulo" for `sao paulo`, and went stale
without a sign. The targets, on a log of a million tips: a lookup in 10 ms, the first page of a search in 200 ms, and 100 watches in 2% of a core.
[Another entry](earlier-costs.md#searches-lookups-and-watches) has the results. All figures here are from a 32-core Xeon at a load average of 25 to 80.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Operators | In `text`: a released search for `OR` or `-x` would change its meaning | A new parameter, `match`. Both build the same tree |
| Whole words | By default: released searches match within words, and Arabic attaches its article | Quotation marks |
| Marks | Dropping all: Hindi vowels, Japanese voicing and `й` distinguish words | Dropping accents, and Arabic and Hebrew vowels |
| Storage of watches and pins | The browser: the commands could not use them, and other local files can read a file page's storage. A file per pin: its time shows when each tip was pinned | One sorted file each, on the node |
| Counting | At each delivery: the node's timing would follow its interests while nobody reads. A stored list of matches: a record of interesting tips | On request, from one stored cursor per watch |
| Lookup | A new index on disk | The key files, and 16 bits per entry in memory for tips that have outlived their keys |
| Browser history | The query or tag in the address or the state: the browser writes both to disk | A random key of a view in memory |
| Search | An index of n-grams per block, which was not built. By estimate it costs every node 1% of a core and 6% of its disk at the peak rate, whether or not it searches | A faster scan, and later [an index on demand](search-index.md) |

## The scan

It now finds the payload without hashing, folds only that, and decodes only the records that match. A search for two words in the oldest of 200,000 tips, three alternating runs:

| Payload | The third release | Now |
|---|---|---|
| 100 bytes | 357, 414, 377 ms | 63, 68, 101 ms |
| 4,096 bytes | 1,532, 1,771, 1,631 ms | 1,081, 996, 1,143 ms |

For a million short tips, the first version took 422 to 525 ms. `bytes.Index` was a third of that, because it stops at each occurrence of the first byte. Comparing two bytes at
eight offsets at once gave 363 to 442 ms, and batches of 512 in place of 128 records 343 to 423 ms. With 32 offsets, 300 words in 4,096 bytes took 467 to 497 µs in place of 530 to 700.

Reading and verifying those records alone takes 200 ms. So **no scan on one processor meets the target for a word that is only in old tips**; that needs the index. A request returns after a bounded
part of the log, and the inbox shows matches as they are found.

## Watches

100 queries of four terms take about 600 µs on a tip of 4,096 bytes. Folding it once and building a Bloom filter of its 4-grams takes 21 µs, after which they take 35 µs.

Streams first shared only that document, by message ID. They now share whole batches by cursor. The gain of that step is not known, because the benchmark changed with it: its baseline had
included the node's start and its own polling, about 2% of a core. That version gave +2.3 to +2.6% for counts and one stream together, and +3.6 to +4.2% for 100 streams, with 4,096-byte tips.

The counts and `watch=*` then still took 2.1% of a core. A tip with the first word of a phrase was searched again for each watch that had that word. A document now keeps where that word occurs.
The benchmark's 100 watches, which share their first words, take 29 to 30 µs per tip in place of 83 to 87 µs, in three alternating runs. Watches without a shared word gain nothing.

## What went wrong

- The benchmark first timed out, because it counted late tips of the previous case.
- The muted rows above the screen were removed without scroll anchoring, which the list turns off. In the test, that moved the list by 2,117 pixels.
- The guard against a list that moves under a resting pointer also rejected a click after a wheel scroll.
- A tip's link is the inbox's own address, with the user's home directory or port. Citing it in a tip would name the desk, so the form refuses that. `send` does not check it.
