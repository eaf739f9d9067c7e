# Windows: hiding first-hop drops from the leaves

## Problem

A colluding first hop knows whose cell it drops, and the leaves showed how many root copies arrived. That named 87% of the channels of 32
among 2,000 peers. Uptime takes 0.19 bits per slow broadcast whatever the tree does, and leaves 557 of 40,000 suspects after 32. The best
of 557 normal scores is about 3 standard deviations, so naming under 5% leaves only about 0.035 bits per broadcast for everything else.

## Merging in one round

Built first, as commit 614bea6: three copies of one round wrap the same inner cell, and the existing replay check merges them.
The table is an exact-likelihood Monte Carlo with every failure visible, as on a timer, and the worst of four policies of a colluding merge
relay. It has drops, thinning and uptime, and no traces. A *hold* is the sender's random wait before each attempt.

| Copies | Hold, rounds | Thinning from layer | Named: 32 among 50,000 | 16 among 10,000 | 8 among 2,000 |
|---|---|---|---|---|---|
| 2 | 0 to 3 | 4 | 41% | 11% | 4.9% |
| 3 | None | None | 27% | 6.4% | 3.2% |
| 3 | None | 4 | 32% | 8.0% | 3.9% |
| 3 | 0 to 3 | 3 | 30% | 8.3% | 4.6% |
| 3 | 0 to 3 | 4 | 14% | 4.0% | 2.4% |
| 3 | 0 to 3 | 5 | 12% | 3.3% | 2.0% |
| 3 | 0 to 7 | 4 | 9.1% | 2.6% | 1.9% |
| 4 | 0 to 3 | 5 | 8.0% | 2.2% | 1.7% |

The largest term is not the loss of all copies. It is the merge relay, which colludes 22% of the time, sees the count, and drops or
forwards by it. More copies hardly change that, so this design needs holds and still misses.

## Options that were not built

| Option | Reason |
|---|---|
| Two relays that both merge, and a third after them | The signal falls only from 22% to 12% (14% named becomes 12%), and the pair of relays identifies the cell across an honest layer |
| A backup next hop after the merge | A colluding parent would use both, which gives the same pair |
| Merging early | A colluding chain from the first hop to the merge at layer 3 exists for 3% of the senders, and can fail exactly those. A late merge is cheap once cover is thinned |
| Fixed first hops per sender | Senders with a colluding first hop can still be signalled through the merge, and those with only colluding ones are cut off |
| Delaying at the merge relay itself | It would see which rounds arrived. One arrived round rules out 22% of the suspects: about 0.024 nats, against 0.010 for the count |

## Spreading the copies over rounds

The idea came from latency. One path every 470 ms costs the same bytes as three every 1,400 ms, but a tip waits a third as long and gossip
gets smaller bursts. `peak.toml` at 8,000 peers, uniform senders, 20 s, one run each:

| Tree | Batch, slot | p50 | p99 | Ingress |
|---|---|---|---|---|
| First release | 48, 360 ms | 6.07 s | 7.47 s | 1.30 |
| Three copies, thinned, 1,400 ms | 24, 240 ms | 4.95 s | 6.28 s | 1.27 |
| The same with rounds of 1,100 ms | 24, 240 ms | 4.69 s | 5.62 s | 1.29 |
| Three copies, thinned, 1,400 ms | 16, 180 ms | 4.24 s | 5.59 s | 1.26 |
| One path, thinned, 470 ms | 24, 240 ms | 4.18 s | 5.20 s | 1.27 |
| One path, thinned, 470 ms | 16, 190 ms | 3.59 s | 4.42 s | 1.27 |

So shorter slots gained 1.1 s and then 0.7 s, and single paths in short rounds another 1.1 s. Thinning paid for the third copy and saved a fifth of the cells.

Copies of different rounds must be delayed to merge. The number of copies then no longer depends on the cover, so it can be random, and so can
their rounds. Evidence in nats per broadcast, for the worst dropping policy, with two single relays from the merge on:

| Window | Copies | Nats | All copies dropped by first hops |
|---|---|---|---|
| 3 | 3 | 0.110 | 1.4% |
| 6 | 3 | 0.044 | 1.4% |
| 8 | 4 | 0.035 | 0.35% |
| 8 | 3 to 6 | 0.021 | 0.47% |
| **10** | **3 to 6** | **0.017** | 0.47% |
| 12 | 4 to 8 | 0.014 | 0.09% |

The independent review measured 0.012 ± 0.002 nats for these drops ([tree-review.md](tree-review.md)). The window replaces the sender-side holds, which are deleted.
The second acceptance check stays: it answers another attack, on channels that continue on acceptance.

## Wrong guesses

- **The table above looked like the whole budget,** and gave limits of 14, 17, 25 and 32. An independent model found that the relay after the delay knows a
  copy's round, and that colluders link it to the release far more often than assumed, because a deep batch holds only one or two other windows.
- **A missed tick was not counted as uptime.** A timer that skips a broadcast shows that its desk was down, which is 3 bits. No tree helps, so the outbox charges it.
- **Splits were measured only in the round of emission.** A corrupt directory could have marked just the pools of a window's last round. Both rounds are now charged.
- **Batches of 20 kept first groups of 24.** Their colluding members could then displace 45% of the honest cells. The groups now have 12 relays.
- **Full-depth probes during an alert** would have been up to three times the cover of the deep layers. They now end where cover does.
- **Batch size was expected to matter for traces.** In the thinning model with three copies of ten layers at 20,000 peers, channels of 32 are named 0.38%, 0.56% and 0.25%
  of the time with batches of 16, 24 and 48 (1,600 channels each), against 0.12% without thinning and 0.9% with nine layers.

## The final shape

Single tips pay for every layer. At 12,000 peers, `peak.toml` had a p99 of 4.92 s with 10 layers, 5.16 s with 11 and 5.49 s with 13. Batches of 12 in slots of 150 ms
brought 13 layers to 4.96 s, but with three times the late cells. The exact model reaches slow channels of 32 among 50,000 only with 13 layers, or with 11 and a window of 20,
which makes every tip of a channel about 5 s later. The limit follows the budget, so the promise holds either way. We kept 10 layers and a limit of 22, and lowered the
copies to 2 to 4, which the model prefers and which lets a desk send more.

## The pace

A rate per node would be a public prior. A rule that each node applies to the broadcasts that it has seen lets colluders hold the network at the threshold, and
then shows on which side a sender was. The directory's bitmap already has one activation time for all, and late bitmaps are already charged, so the pace is a
flag in it. A threshold of 2 broadcasts a second never let `quiet.toml` go quiet, because its rate of 1 exceeds that by chance. It is 4.

## What remains

- **Floods of the deep layers.** A member may send one cell to each of its 12 first hops, and all can reach the leaves. Thinning doubles that flood in each layer.
  `flood-deep` raised the p99 of channels from 14 to 28 s among 2,000 peers, and it should be worse in larger networks. One first hop per round would end it. A public
  hash would show colluders the 20 senders behind each honest first hop, so it needs a verifiable random function.
- **Single tips need fewer layers than channels.** Three slots are about one round, so a relay of layer 5 could pass them to layer 9 of the round before.
  That would let channels have more layers at no cost to single tips.
- **Each relay from the merge on is a single point of failure,** and fails about 0.45% of the windows by churn alone. A retry costs 10 s, which decides the channels' p99.
