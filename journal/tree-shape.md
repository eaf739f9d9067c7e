# Tree shape, batch size and burst policy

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

**The p99 has almost no margin.** It needs the availability bitmap (38 s without it), and with 85% of offline peers left
out instead of 90% it jumps to 26 s. About 0.4% of the 1% tail is the two busiest senders, which need more than one tree
per round. If nodes refuse such backlogs as busy instead of queueing them, p99 approaches the figure without queues:
18.4 s, and 19.1 s with only 70% left out. A p99 of 15 s and the exposure targets cannot both be met.
