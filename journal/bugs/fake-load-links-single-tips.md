# A fake load let a series of single tips name its desk

**Cause.** A single tip had a tree limit of its own if [20 other tips](../linkable-tips.md) had appeared since its desk's last one. Colluders can send those themselves, and then ignore them.
In a quiet network, the times of the remaining tips link them, so their evidence added up without a bound. An earlier fix covered only raised bursts, which had named up to 36%.

**First fix,** [since tightened](#the-half-weight-broke-p4). No node can tell a fake load from a real one, so all of a desk's trees of the last 2 minutes share one limit. Two rules lower the cost:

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

## The half weight broke P4

The paragraphs above describe the first fix. Its half weight rested on estimators with two faults. `linked_tips` took every tip with one sighting for a window.
`arrival_pattern` ignored that gossip dates the first release, even if all of its leaves are honest. **Every tree now counts fully,** so a series among 1,000 desks has 3, 2, 2, 1, 1 and 1 trees.

Each row is one run of `spaced-series.toml` with `drop-first`, 1,000 peers and seed 7001. It has 333 series of 12 tips, at 120 tips/s for 30 s.

| Outbox | Estimator | Named (upper end by series) |
|---|---|---|
| Half weight | As before | 0.9% |
| Half weight | It sums over all shrinking sequences of bursts | 1.5% |
| Half weight | It also dates releases by gossip | **5.4% (8.4)** |
| Full weight | Both | 3.3% (5.8), and 1.8, 1.4 and 1.7% with the seeds 7002 to 7004 |

The manual's other series ran at 300 tips/s: 30 tips 4 s apart for 30 s, and 14 tips 3 s apart for 20 s.

A throwaway Monte Carlo gave colluders every burst's size, and let them tell each dropped tree from a probe. They named these shares of the series that use up the limit (calculated, 3,000 trials each):

| Rule | 1,000 desks | 3,000 | 10,000 | 50,000 |
|---|---|---|---|---|
| Half weight, shrinking bursts | 15% | 22% | 34% | 52% |
| Half weight, first bursts of two trees | 15% | 27% | 41% | 66% |
| Full weight for a burst's first tree only, shrinking bursts | 6.3% | 8.4% | 10% | 16% |
| Full weight, shrinking bursts | 3.7% | 4.8% | 5.7% | 7.0% |

So no cheaper first burst is safe, and **that stronger attacker still exceeds 5% from 10,000 desks on,** where series have not been simulated. A lone tree reveals the most per tree, because gossip shows each one that arrives.

**Which tips are slow.** With the half weight, 43 of 2,773 tips of `peak.toml` took over 5 s among 3,000 peers with seed 3401. Sixteen had a window, 15 were among the 92 with one tree,
4 among the 564 with two, 1 among the 2,094 with three, and 7 waited over a second for their receipt. The full weight gives a p99 of 8.4 to 9.5 s on three other seeds. Among 50,000 peers, it is 4.70 s with either weight.

**An untested lead.** A window of two or three rounds would take under 5 s, and should reveal less than a lone tree. It needs its own cover, leak budget and estimator.
