# A rate for each edge

## Problem

Relays cannot tell a flood from cover, and the thinned layers have room for an eighth of the trees. The behavior `flood-deep` sends a whole stem to each of its 36 possible first hops.
With [shorter slots](shorter-slots.md), a third of the tips were then retried among 3,000 simulated peers, and the p99 was 20 s.

That attack was not the worst. An edge's limit in one round allows for chance, and is about six times its mean. We wrote `flood-relays`, whose colluders also give each child two cells in every layer.
Every batch was then full and late, and the losses of eleven layers multiplied: **33 of 579 tips were accepted** within 45 s of the load's end. The monitor saw losses everywhere, and so could not single out the colluders. We did not run it with the longer slots.

## Options

| Option | Verdict |
|---|---|
| Longer slots while batches are full | Not built. By calculation, a second on every attempt and two on every retry, and each layer still cuts |
| Fair queuing between edges in a full batch | Not built. Colluders still fill every batch, and slow uplinks lose its end |
| Send the heavy edges' cells last | It would split the mix, and a colluder could choose its cell's part |
| Ignore a parent that exceeds the median | Colluders could frame an honest parent by sending their flood through it |
| Tokens that give tips priority | The layer that checks them would recognize tips |
| Less thinning during a flood, by the bitmap | The best remedy, but all pools, NAT flows and estimators would depend on the bitmap. An operator can set `thinning_layer` to 0 |
| **A token bucket for each edge** | Chosen. It needs no message, and has been possible since pools last for 256 rounds |

A bucket fills at 1.5 times the rate that follows from the schedule, the bitmap, the stride and the network's tips, or 1.3 times for a sender. Colluders can fill their own edges, but an honest relay then
gets no more than its own children take. So the loss does not multiply. A relay that the bitmap leaves out has a sixteenth of the rate, or excluded colluders would add their share in every layer.

## Results

Single runs with seed 1 in the network of `peak.toml`. They have 1,000 peers, 579 tips, and the tree and thinning of 3,000 peers.

| Behavior | Before | With the buckets: median, p99 | Retried |
|---|---|---|---|
| `flood-relays` | Collapse | 3.3, 28 s | 38% |
| `flood-deep` | A p99 of 20 s, among 3,000 | 3.0, 13 s | 23% |
| `drop` | | 2.9, 7.3 s | 12 tips, of which 11 were skips |

Among 3,000 peers, the p99 is 25 s under `flood-relays` and 12 s under `flood-deep`. In `peak` there, all limits together refuse 0.08% of the cells, and about 0.04% without the buckets.

## The buckets broke the audits

A review found that by reading. An [audit](countersigned-bitmaps.md) excuses a lost probe if the audited relay had at least as many cells as one edge may carry in a round, which is 3 to 5. But 1.3 cells in each round
keep all buckets of a relay that is left out empty. Colluders could thus make honest relays count as droppers, which raises the audit level and so lets channels grow beyond their budget.

A child now also reports the digests of the cells that a bucket has refused, but only to the auditors of that batch. It still drops them. Exempting audited batches from the buckets would have let a corrupt directory
switch them off. A test of one relay failed before the change; no simulation ran the attack.

## What remains

Colluders own a fifth of the root cells, and can send all of those to the leaves, where honest desks send a 24th of theirs. That alone is six times the honest load of the deep pools among 50,000 desks, which are
half as wide for each desk as among 3,000. With that thinning among 1,000 peers, the p99 was 24 s under `flood-deep` and 39 s under `flood-relays`, and no tip was lost.
**So the target of 15 s holds only for the weaker flood, and not at full size.** A flood also displaces honest cover from those batches, which the leak budget does not count.
