# Following a beat: whole words, languages, copies and kept matches

In a study of d30afc45, the watch `port OR dredging` matched 8,983 of 29,000 tips. 229 were relevant, 2,277 spam, 599 copies of one
tip, and the rest words like "report". Retention then deleted the unread matches, after 80 minutes at the peak.

All figures are from two cores of a host with a load of 15 to 35. The real texts are Debian's `fortunes` packages.

## Whole words

Quotation marks already selected whole words, and the study's user had not found them. So the default had to change, but a
narrower stored watch or `forward --match` would lose tips silently. A query's syntax is now stored with it: new watches and
exclusions of the commands and the inbox match whole words, and everything else keeps its meaning.

## The language

| Library | Result |
|---|---|
| lingua-go 1.4.0 | Its models would add 124 MB to the program. Not run. |
| whatlanggo 1.0.1, of 2019 | At 512 bytes and a confidence above 0.8: 92.6% right, 0.9% wrong. Below 80 bytes: 48.4% and 1.5%. |
| RadhiFadlillah's fork of it, of 2024 | Chosen: it is newer, and wrong less often. |
| Three Go ports of langid and fastText | The module proxy did not serve them. Not tried. |

The fork on up to 300 texts of each of ten languages, in percent right and wrong. The rest is unknown. The threshold was chosen on these texts.

| Bytes | No threshold | 0.4, chosen | 0.8, the library's |
|---|---|---|---|
| 20 to 80 | 75.2, 24.8 | 45.6, 0.6 | 26.6, 0.0 |
| 80 to 200 | 88.0, 12.0 | 67.3, 0.5 | 49.6, 0.1 |
| 512 | 97.0, 3.0 | 91.0, 0.5 | 84.7, 0.3 |

A wrong language hides a tip, and an unknown one only shows one too many. So an unknown language passes both `lang:de` and its
negation, also within an exclusion.

A detection takes 170 to 400 µs, mostly for 15,000 lookups that do not depend on the text's size, so a shorter sample gains nothing.
A query therefore tests its words first. **Every process pays 0.3 ms and 348 kB of heap for the library's tables,** also without such a
query, because Go initializes a package's variables at the start.

That puts one watch of only `lang:` at 7 to 9% of a core. Commit fa5d8b56 inverted the library's profiles, and looked up the text's 500 trigrams instead: 17 to 18 µs
instead of 383 to 397, with equal results for all 92,000 texts of nine languages' `fortunes`. **It was reverted.** The library exports no profile, so it read them
through `go:linkname`, and repeated the scoring in 200 lines. A copy of the profiles would be 100 kB of data to maintain. The library's public list of candidate
languages would save lookups, but turns every other language into a wrong one. So `lang:` misses the target of 1%, and an inverted index belongs in the library.

| Percent of a core beyond a node without watches; invented languages, a load of 120 to 250 | Library, two runs | Inverted index, one run |
|---|---|---|
| Twenty watches of words | 1.17, 1.00 | 1.06 |
| With `lang:` in all twenty | 1.61, 2.24 | 1.54 |
| One of only `lang:` | 6.89, 7.25 | 1.39 |

## Copies

A fingerprint is a one-permutation MinHash of 64 bytes over the 8-byte shingles of the folded text. It takes 1 to 17 µs, and only on request.
The node keeps no table of groups, which would need a bound and would show one token what another has searched.

| Bytes | With a prefix, in capitals | One word replaced | 5% of the words | Other texts, of 139,300 pairs |
|---|---|---|---|---|
| 100 | 99% | 66% | 64% | 3, all identical |
| 500 | 100% | 100% | 90% | 0 |
| 4,096 | 100% | 100% | 96% | 0 |

These are the shares that group, of 1,400 texts in seven languages, with a threshold of 70% that was fixed before. A text under 32 bytes
has too few shingles to exclude a collision, so it must be equal. Any desk can imitate a tip, so a group shows its oldest, and nothing is dropped.

## Kept matches

Matches are copied when retention is about to remove them, not on arrival. That stores nothing twice, and a neighbor that
guesses a watch's words cannot time a write. Each watch has its own chunks, and the largest is evicted first, so a flood of one
watch's words displaces no other's. A failure never delays retention, which may be what frees the disk. It ends the
watch's *coverage*, and the watch then shows a gap. Pages and streams do not return kept tips, so `forward` still reports a gap after a long outage.

The cost of 20 watches and 3 exclusions at 200 tips/s of 4,096 bytes, in percent of a core (`BenchmarkBeatCost`):

| Version | Words | With `lang:` in five |
|---|---|---|
| Counting and keeping each test every tip; 88 matches per 100 tips, and segments of 64 KiB | not run | 9.0 |
| The same with 21 matches per 100 tips, and segments of 4 MiB | not run; 1.3 by the profile | 3.6 |
| One byte per position remembers the result | 0.84, 0.95, 0.61 | 1.87, 1.90, 1.82 |

With the reverted inverted index, on a host with a load of up to 310 and with other word lists, the same benchmark gave these differences from a node without watches:

| Watches | Before, one run | After |
|---|---|---|
| Twenty of words | 0.74 | 0.83 |
| With `lang:` in five | 0.93 | 0.95 |
| With `lang:` in all twenty | not run | 1.24, 1.23, 1.36 beside a browser test, and 1.00 without it |
| One of only `lang:` | 9.0 | 0.87, 1.05, 0.87, 1.05 |

The earlier 1.8 did not reproduce with these lists, which give 12 matches per 100 tips instead of 21. In the profile of the last runs, detection takes 0.27 of the third row. Folding each tip takes 0.4, and
syncing twenty files for each of the benchmark's small segments 0.2.

The workload with 88 matches was a mistake, because short word lists wrapped rare ranks to frequent words, but it shows what broad watches cost.
With a million tips, the slowest of 20 watches opened in 155 ms. It takes 110 ms since a search no longer tests each match twice. The median stayed at about 80 ms.
