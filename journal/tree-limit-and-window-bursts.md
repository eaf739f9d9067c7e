# A hard tree limit, and bursts of windows

The tree limit has since given way to [windows for every tip](bugs/fake-load-links-single-tips.md#windows-for-every-tip). Tips still take minutes while colluders drop and no directory monitors.
Every roster that `operator init` begins has the operator's node, so that happens only while the directories are down, when no tip is accepted either.

## The problem

A single tip went on in windows once about 4 of its trees had arrived, by an estimate that colluders can bias. With desks behind NAT,
[the arrivals named its sender](bugs/arrival-pattern-names-retried-tip.md). A hard limit is safe, but slow while most trees are lost:
without a directory, a window takes over 10 s and is released about one time in eleven (calculated).

## The changes

1. **The limit.** Each tree counts at least 4 divided by the tree limit in the stored count of arrivals, so the disk format is unchanged. A burst is counted
   as it begins. Before, a crash lost the count of the burst in progress, and the write after the first tree had only that tree.
   A crash before that write completes, or a restored disk, can still lose a count.
2. **Bursts of windows.** After the limit, a burst has as many overlapping windows as give about one release. The roster bounds their number by what the leak budget has left.

All runs have 1,000 peers and seed 1, unless stated. Each cell is one run.

| Percent named of 800 tips (upper end), `raised-bursts` | Before | Both changes |
|---|---|---|
| All relay | 0.9 (1.8) | 0.4 (1.1) |
| A quarter behind NAT | 5.8 (7.6) | 1.1 (2.1) |
| The same, seed 2 | 6.8 (8.7) | 1.4 (2.4) |
| Half behind NAT | 56.5 (59.9) | 0.4 (1.1) |

The first row flatters the change, because `arrival_pattern` assumes one burst size and the limit shortens the second burst. The last row is no promise:
the closed form names 27% there, mostly by attacks that this scenario lacks.

The scripted colluders cannot bias the estimates fully. So a patched build took the hop success to be 0.5 for both rules, which gives each tip all that the limits permit.

| Failed bursts, patched build | One window per burst | Four |
|---|---|---|
| 3 | 1.2 (2.3) | 0.9 (1.8) |
| 12, seed 2 | | 1.4 (2.4) |

| Submit to 99%: p50, p99 in seconds | Before | The limit alone | With bursts of windows |
|---|---|---|---|
| `no-directory`, 275 tips | 34, 399 | 55, 484 | 36, 183 |
| The same with one tip from each of 694 desks | 28, 457 | 55, 494 | 26, 166 |
| Colluders begin to drop while the monitoring directory is down | 4.7, 27 | 4.8, 27 | 4.7, 27 |
| The same with all directories down for 100 s | 15, 116 | 14, 121 | 15, 92 |
| `turn` | 4.8, 23 | | 4.9, 23 |
| Half behind NAT, and the colluders drop | 17, 167 | | **73**, 174 |

The last row is the cost. Both builds break P5 there, with 22 and 56 of 229 tips pending at running senders, which the percentiles omit. The limit is then one tree and one window per burst.
We kept that, because the faster build is the one that names 56%.

## Wrong guesses and failed attempts

- **The doubling retry delay does not make the tail.** A build without it gave the same p50, p99 and maximum for the 694 tips. A series lasts over 300 s, and lasted about 600 s before (calculated).
- **No retry policy reaches a p99 of 35 s without a directory.** A tree arrives with probability 0.039, and a window's copy is worth about as much. One in every round
  needs 116 rounds, or 64 s, for 99% (calculated). That target takes another shape, or a bitmap.
- The first measurements of overlapping windows were invalid. The control counted each window as a burst, so only one of them was forced to fail, and it took interleaved copies for trees. It now counts overlapping windows as one burst.
  `arrival_pattern` would have taken their releases for outliers, and now allows for them.
- Raising the floors of the estimate to a fixed 0.4 would fit 1,000 members that all relay, and no other network.

## The warning

`too_few_relays` used to start below a quarter of the members, and only the operator saw it. It now starts where one tree or window in each of four bursts exceeds 5%
in the closed form: below 64.9% among 1,000 members, and 64.3% among 50,000. The size matters little, because traces dominate. The formula for one broadcast of a channel would have
warned only at 60% or less, but P4 covers retried tips too.

The sum of trees and windows is a closed form that `internal/lab/model` does not check. It charges each window the bits of a channel's, whose failures are all visible.
