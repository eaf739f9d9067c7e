# Tree shape, batch size and burst policy

This is the choice without a relay monitor. It remains the default below 1,000 members;
[channel-windows.md](channel-windows.md) has the one for larger networks.

## Choice

| Parameter | Value |
|---|---|
| `fanout` | **3,1,1,1,1,2** (b=3, L=6, 21 relays) |
| `batch_size` | **128** |
| `slot_ms`, `branch_slot_ms` | **550, 350** (a tree takes 3.65 s) |
| `max_burst_size`, burst failure target | **3, 0.1** |
| `max_channel_length` | **3** |
| `round_ms`, `guard_ms`, `retry_delay_ms` | unchanged: 1,000, 150, 4,000 |

Model figures from `treecast-lab plan --trials 100000` (50,000 peers, 20% adversarial, 10% offline of which nine tenths
are left out of sampling, 200 broadcasts/s from Zipf 0.5 senders): cells take 1.00 Mbit/s, an attempt succeeds 59% of
the time under full dropping, p50 is 7.0 s and p99 19.6 s. The strongest behavior names 1.39% of one-shot broadcasts,
and 2.5, 3.6 and 4.96% (±0.11) after one, two and three failed bursts. No other shape within 1.1 Mbit/s meets every target.

**Two targets have almost no margin.** The retried figure is level with its 5% limit, and a channel of 4 is named 5.2% of
the time. The p99 needs the availability bitmap (38 s without it), and with 85% of offline peers left out instead of 90%
it jumps to 26 s. About 0.4% of the 1% tail is the two busiest senders, which need more than one tree per round. If nodes
refuse such backlogs as busy instead of queueing them, p99 approaches the figure without queues: 18.4 s, and 19.1 s with
only 70% left out. A p99 of 15 s and the exposure targets cannot both be met.

## Problem

The starting parameters (2,1,1,1,2,2, batches of 64, bursts of up to 4) were chosen against a passive adversary, counting
attempts only up to the first success. But bursts are never cancelled, and an adversary can drop to raise their size and
then listen. Counted that way they name 3.5% of one-shot broadcasts and 15% of retried ones, against targets of 2% and 5%.

## Options

All rows are `treecast-lab plan --fanout F --batch-sizes B --burst-sizes K --p99-s 120`, with `--cell-mbps 1.6` for the
last two, under the `selective` behavior. Intervals are within ±0.15 points for one-shot and ±0.35 for retried. "Retried"
has three bursts forced to fail; "channel" is the longest within 5%.

| Change | Shape | Batch | Burst | Mbit/s | p99 s | One-shot | Retried | Channel |
|---|---|---|---|---|---|---|---|---|
| Start | 2,1,1,1,2,2 | 64 | 4 | 0.96 | 19.0 | 3.5% | 15.2% | 1 |
| Smaller burst alone | 2,1,1,1,2,2 | 64 | 3 | 0.96 | 24.0 | 2.8% | 10.9% | 1 |
| Then branch at the sender | 3,1,1,1,1,2 | 64 | 3 | 1.00 | 17.8 | 2.0% | 7.2% | 2 |
| Then a larger batch | 3,1,1,1,1,2 | 96 | 3 | 1.00 | 19.2 | 1.6% | 5.8% | 3 |
| **Chosen** | 3,1,1,1,1,2 | 128 | 3 | 1.00 | 19.6 | 1.4% | 4.9% | 3 |
| A still larger batch | 3,1,1,1,1,2 | 160 | 3 | 1.00 | 21.1 | 1.3% | 4.3% | 4 |
| Bursts of 2 | 3,1,1,1,1,2 | 128 | 2 | 1.00 | 25.8 | 1.1% | 3.4% | 5 |
| Bursts of 4 | 3,1,1,1,1,2 | 128 | 4 | 1.00 | 19.9 | 1.7% | 6.7% | 3 |
| Linear, fast | 4,1,1,1,1 | 128 | 2 | 0.94 | 15.2 | 1.9% | 7.4% | 2 |
| Linear, over the bandwidth limit | 4,1,1,1,1,1 | 128 | 3 | 1.14 | 18.6 | 1.0% | 3.2% | 5 |
| The best tree within 1.6 Mbit/s | 4,1,1,1,1,1,2 | 64 | 3 | 1.53 | 20.0 | 1.0% | 3.1% | 6 |

Four linear paths of six relays are better than the chosen tree in every column but bandwidth, which they exceed by 4%.
The default must branch, so they are an operator's option. The cap must be 3 although the target alone gives 3: an
adversary can make batches look emptier, and a fourth attempt breaks the retried limit.

## Check against the design's first model

The first model was a separate Monte Carlo: a passive adversary, batches of 64, offline peers sampled, attempts up to the
first success. `go test ./internal/lab/model -run ReferenceModel -v` repeats it. Each cell is first model / this model, in
percent.

| Shape | One broadcast | Channel of 8 | Channel of 32 |
|---|---|---|---|
| 3,3,3,3 | 36 / 35.7 | 98 / 97.9 | 100 / 100 |
| 2,2,2,2,2,2 | 12 / 11.7 | 68 / 67.6 | 100 / 99.6 |
| 2,1,1,2,2 | 1.9 / 1.83 | 13 / 13.1 | 58 / 58.2 |
| 2,1,1,1,2,2 | 0.8 / 0.79 | 4.8 / 4.76 | 23 / 23.1 |
| 2,1,1,1,1,2,2 | 0.3 / 0.29 | 2.0 / 1.83 | 6.6 / 6.97 |
| 2,1,1,1,1,1,2,2 | 0.13 / 0.11 | 0.8 / 0.68 | 2.0 / 2.48 |
| The same, offline peers not sampled | 0.15 / 0.13 | 0.9 / 0.97 | 2.8 / 3.28 |
| 2,1,1,1,1 | 0.6 / 0.58 | 3.8 / 3.74 | 17 / 17.2 |

Nothing was fitted. The clear difference is a fifth more exposure for long channels on the deepest shape. The likely
cause, not verified, is that this estimator also counts traces across two and three honest relays, which add up there.
With offline peers not sampled, an attempt past a relaying adversary succeeds 100% of the time here and 99.6% there.

## Wrong guesses

- **Deep trees with long bursts looked best.** One more layer cuts exposure per attempt 2.5 times and needs far fewer than
  2.5 times the attempts. But a node emits one tree per round, and the busiest of the Zipf senders submits 0.45 broadcasts
  a second, so long bursts put over 1% of the traffic in a queue. The model therefore includes the queue. Without it
  (`--rate 0`), 3,1,1,1,1,1,1 with bursts of 5 wins, with channels of 7.
- **Selective dropping was expected to be much stronger than raising the burst size.** Its upper bound adds 7%, because a
  burst already succeeds 93% of the time. Nearly all of the gain over a passive adversary is the larger burst.
- **Two estimator bugs each flattered the result,** and both passed the comparison above. Rounding weak scores up to one
  unit let thousands of weak decoys drown strong traces (retried 3.2%, channel 6). Giving decoy traces to everyone but
  the sender made it lose ties (4.5%, channel 4). The signs were exposure that fell sharply in smaller networks, and a
  batch of 96 level with one of 128. A test now compares the estimator with explicit assignment of decoys. Expect a better
  attacker to raise the figures again.
