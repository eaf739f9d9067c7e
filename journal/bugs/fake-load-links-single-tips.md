# A fake load let a series of single tips name its desk

Fixed: [every anonymous tip now travels in windows](#windows-for-every-tip). The earlier sections describe two fixes that did not suffice.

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

So no cheaper first burst is safe, and **that stronger attacker still exceeds 5% from 10,000 desks on.** A lone tree reveals the most per tree, because gossip shows each one that arrives.

**Which tips are slow.** With the half weight, 43 of 2,773 tips of `peak.toml` took over 5 s among 3,000 peers with seed 3401. Sixteen had a window, 15 were among the 92 with one tree,
4 among the 564 with two, 1 among the 2,094 with three, and 7 waited over a second for their receipt. The full weight gives a p99 of 8.4 to 9.5 s on three other seeds. Among 50,000 peers, it is 4.70 s with either weight.

**An untested lead.** A window of two or three rounds would take under 5 s, and should reveal less than a lone tree. It needs its own cover, leak budget and estimator.

## Windows for every tip

We built that attacker as the estimator `disclosed_trees`. It is told the round of each tree and which cells are probes. That is more than the calculation assumed, because it includes the trees of
first bursts that nobody saw. But colluders can compute those rounds for a series on a timer, and a corrupt monitor knows its probes. `linked_tips` is told nothing.

The seeds and sizes were fixed before the runs. All have `drop-first` and a corrupt monitor. The first three rows are `disclosed-series.toml`, and the others change its phase. Each cell is the percentage named, with the upper end by series.

| Peers | Series | Seed | Tips | Before: `disclosed_trees` | Before: `linked_tips` | In windows: the best estimator |
|---|---|---|---|---|---|---|
| 1,000 | 12 tips, 6 s apart | 44001 | 3,840 | **16.4 (21.8)** | 1.9 (4.7) | 0.3 (0.5) |
| 1,000 | The same | 44002 | 3,600 | **14.2 (19.4)** | 2.0 (4.8) | 0.7 (2.9) |
| 1,000 | The same | 44003 | 3,312 | **12.7 (18.0)** | **2.2 (5.3)** | 0.2 (0.5) |
| 1,000 | 30 tips, 12 s apart | 44001 | 5,370 | **93.8 (96.6)** | **4.5 (9.0)** | 0.2 (0.4) |
| 10,000 | 16 tips, 3 s apart | 44001 | 6,096 | **56.8 (61.8)** | **5.0 (7.8)** | 0.3 (1.5) |

The fourth row outlasts the 2 minutes of the shared limit. Any such period has that flaw, and no node can tell which of its tips colluders link. So the tree limit is gone, and no anonymous tip gets a tree outside a window.
A burst's windows grow with the failures, as in a channel, and only as far as the measured loss needs. The loss alone would let colluders raise every first burst of a series.
The failures alone, which we tried first, would take a tip that the leaves shed to its hourly deferral in about 12 bursts, by calculation.

**Cost.** The table has the seconds to 99% of 1,000 peers, as median and 99th percentile. Old and new ran alternately, and the new runs preceded the bound by the measured loss.

| Scenario and seed | With trees | With windows |
|---|---|---|
| `peak`, 44001 | 3.8, 13.1 | 7.6, 17.3 |
| `peak`, 44002 | 3.8, 12.4 | 7.6, 17.3 |
| `peak`, 44003 | 3.8, 17.9 | 7.6, 17.3 |
| `quiet`, 44001 | 3.8, 5.1 | 15.0, 17.0 |
| `no-directory`, 44001 | 36, 245 | 51, 236 |

The monitor also sees a rising load about 12 s later, and so ends the quiet pace later. A window fails for over 1% of the tips, so the 99th percentile is that of a second window.

**What remains.** A series reveals as much per tip as a channel, but has no limit on its length. One that is much longer than `max_channel_length` names its desk in the end, by its uptime alone.

**Tests.** `TestAnonymousTipTravelsOnlyInWindows`, `TestSeriesOfTipsGetsNoTreeUnderAFakeLoad` and `TestColludersCannotHideArrivalsFromASender`.

**A fault of that fix.** Leaves that [shed a crowd](../../docs/protocol.md#overload) still allowed for three trees per tip, and so released three times too many. Of 150 tips that were sent at once,
50 passed in their first window under a capacity of 20 a second, and 15 do now. The test is `TestLeavesLimitACrowdOfWindows`.
