# The search index

## Problem

The first page of a search should take 200 ms on a million tips. A scan took 0.4 to 7 s for English text, and 23 µs per tip for multilingual text of 2 KB.
Reading the records alone takes longer than the target. Queries match within words and in scripts without spaces, so an index of words does not suffice.
Most nodes are never searched, and must not pay for an index.

## Options

The sample was 51,200 tips of 64 to 4,096 bytes, on average 2,080, with words drawn by Zipf's law from 13 languages. The word lists came from a Debian system's message catalogs and
documentation. The 200 queries were those of `BenchmarkSearch`. The table has the tips that a first page must verify, extrapolated to a million. About 10,000 fit the target.

| Option | Bytes per tip | Median | 90th percentile | Queries over 10,000 |
|---|---|---|---|---|
| The exact set of 4-grams per 256 tips | 460, at 10 bits each | 25,989 | 1,000,000 | 123 |
| The same per 16 tips | 1,100 | 4,193 | 731,428 | 82 |
| A signature of 4-grams per tip, 2 bits per byte | 520 | 20,312 | 297,187 | 115 |
| A signature of 3-grams and 4-grams per tip, 6 bits per byte | 1,560 | 600 | 91,289 | 49 |
| Exact posting lists of 3-grams, as in SQLite's FTS5 without positions | 1,412 | 351 | 94,414 | 53 |
| Posting lists of packed 4-grams, words and word pairs (chosen) | 1,393 | 100 | 295 | 0 |

The others were only counted, without provisions for short terms or phrases, while the chosen keys were tuned on these queries.
[Another entry](earlier-costs.md#searches-lookups-and-watches) has the times for other queries. FTS5 of SQLite 3.40.1 took 739 µs per tip to build, against 70 to 76 µs. With positions, which make it exact,
it took 1,044 µs and 5,224 bytes. No Go library was measured.

A packed 4-gram sorts by its first character, so a shorter term is a range of keys. Blocks of at most 512 tips are sorted in 4 MiB and never merged.
That costs disk and a few reads per block, about 40 ms per million tips, but leaves no state to recover.

| Question | Rejected | Chosen |
|---|---|---|
| When to build | At each delivery: it exceeds a node's whole CPU budget. During a search's scan: the files would show how far it got | The whole log from the first login or search on |
| Whether it counts toward `retention_size` | Yes: a search would delete tips | No, and a full disk deletes it |
| An amendment, which matches if its tip does | The tip's keys: that tip can arrive later | A candidate of every search |

## What each step gave

| Step | Before | After |
|---|---|---|
| Folding by a table of encoded characters | 23 µs per verified tip | 14 to 16 µs |
| With it, the indexer pauses while a search runs | 97 s for a search without a match or an index | 13 s |
| Keys for words and pairs, in place of 4-grams across words (9% more disk) | `"clas"` 918 ms, `"son defecto"` 345 ms | Under 85 ms |
| A key for each block of 128 characters | `نن` 5.3 s, as Arabic and Cyrillic shared keys | 932 ms |

After those, 5 of the 200 queries took over 200 ms. `نن` still shared its keys with `نا`, and phrases of Chinese words had no pairs. Both were then changed.

## The first search

| Option, on a million tips | First search without a match | Verdict |
|---|---|---|
| Index from the first search on | 16.4 s, and 31 ms for a frequent word. Matches appear as they are found | Kept for nodes without an inbox |
| A faster or parallel scan | Not built. Reading and checksumming alone take 0.8 s of CPU, and all 32 cores would need 0.5 s for the 16.4 s | It misses the target, and a node has one processor |
| Index from the first login on (chosen) | 48 ms from 78 s after that login on, and as before until then | The node pays 72 µs per tip from then on. Its disk no longer shows whether the user has searched |

## What remains

- Keys collide, so they cannot prove that a tip has a word. A query whose `NOT` rejects nearly all candidates is as slow as a scan of them.
- A rare inflection whose 4-grams are all frequent, such as `генерирования`, took 223 ms. In invented languages of 10 to 29 letters, such words took up to 1.3 s.
- The words of the sample are independent of each other. Real prose was not measured, nor a log with many amendments, nor an empty page cache.
- A member can send tips that are candidates of most queries, and whose index is several times their size.
