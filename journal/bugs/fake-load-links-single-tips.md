# A fake load let a series of single tips name its desk

**Cause.** A single tip had a tree limit of its own if [20 other tips](../linkable-tips.md) had appeared since its desk's last one. Colluders can send those themselves, and then ignore them.
In a quiet network, the times of the remaining tips link them, so their evidence added up without a bound. An earlier fix covered only raised bursts, which had named up to 36%.

**Fix.** No node can tell a fake load from a real one, so all of a desk's trees of the last 2 minutes share one limit. Two rules lower the cost:

- The trees of a first burst of the usual size count half. Without the second rule, twice the limit names about 2%, with an upper end of up to 4.4%.
- A first burst shrinks in proportion to what is left. Among 1,000 desks, a series has 3, 3, 2, 2, 2 and seven times 1 tree, and then windows.

Each figure is one run of `spaced-series.toml` with `drop-first`, and has 145 to 324 series. The tips are 3 s apart among 3,000 peers and in the series of 20, and otherwise 6 s.

| Peers | Tips | Named before | With the full weight | With the fix |
|---|---|---|---|---|
| 1,000 | 7, with 21 trees | 2.2% | | |
| 1,000 | 12 | 6.5% | 0.5% | 0.5% |
| 1,000 | 20 | | | 0.7% |
| 3,000 | 10, with 30 trees | 2.0% | | |
| 3,000 | 20 | 17.9% | | 0.1% |

The estimator does not know that bursts shrink, so the last column understates what colluders can learn. The weight therefore rests on the rows with 21 and 30 trees.

**Cost.** The p99 of `peak.toml` among 3,000 peers is 8.3 s in one run with seed 3401. It was 4.5 to 4.6 s at 4a33a2f, where the 0.3% of tips that now await their desk's start were refused instead.
The next table has the share of its tips that need a window or a retry, in a Poisson model in which 7% of the trees fail. A p99 without those needs under 1%.

| Desks, and the assumed limit | Full weight | With shrinking bursts | Half weight | Both |
|---|---|---|---|---|
| 3,000 and 10, in a run of 60 s | 10% | 4.2% | 3.9% | 1.3% |
| The same in the steady state | 31% | 9.8% | 12% | 3.6% |
| 50,000 and 19, in a run of 60 s | 0.9% | 0.5% | 0.3% | 0.1% |
| The same in the steady state | 3.0% | 1.2% | 1.1% | 0.3% |

**What remains.** A series that lasts for many times 2 minutes gets the limit again in each, and a restart forgets the count. That is the general limit on tips that are known to share a sender.

**Test.** `TestSeriesOfTipsKeepsTheTreeLimitUnderAFakeLoad`.
