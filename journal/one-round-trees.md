# One-round trees

## Problem

A tip took 7.7 s to reach 99% of the desks at the median, and 17 s at p99. The timetable was 6.8 s of that median, because
the copies of a [window](channel-windows.md) left in eight rounds. The p99 was a retry: 1.4% of the windows failed, and a
study of d30afc45 traced 108 of 118 such failures to the merge relay and its only child. The target was 4 s at p99, with at
most 2.7 Mbit/s of cells.

Unless stated, figures are single simulator runs of `peak.toml` on seeds that were fixed beforehand. Times are the median and
the p99 from submission to 99% of the desks, in seconds. Mbit/s is an online honest desk's cell ingress, of which excluded
droppers cause a quarter. Conversation lengths are the [joint attacker's](joint-attacker.md), among 50,000 and 1,000 desks.

## The two designs

Commit dd835ca9 has both, beside the windows. The runs have 1,000 peers, seed 101 and 1,658 tips. `max_broadcast_rate` is
125, so that the cover thins as in a large network. All new designs have ten stem layers, two pair layers, 2 to 6 copies,
a first slot of 400 ms and slots of 150 ms.

| Design | Times | Retried | Mbit/s |
|---|---|---|---|
| Windows of 8 rounds of 550 ms | 7.62, 17.21 | 23 | 0.78 |
| Sliding windows of 8 rounds of 150 ms | 4.03, 4.72 | 4 | 3.08 |
| **One round of 900 ms, with 8 root cells** | **3.35, 4.67** | **3** | **2.65** |
| The same with four leaves | 3.36, 4.62 | 6 | 2.75 |

Sliding windows have almost no wait for the next round, so their p99 is as good. They lose on the median and on bytes.
By the model they also halve the conversations, because the merge's parents see each copy's round. Their advantage is
that a desk's stall of 0.3 s loses 40 times fewer attempts. That outweighs the rest only for a desk that is late in over
0.1% of its rounds, or 0.3% among 1,000 desks. So one round won, and such a desk pays for its own lateness.

Four leaves made gossip no faster, and cost 12% of a conversation by the model.

## Each change's own gain

The first rows are from the study's prototype, among 1,000 peers.

| Change | Alone |
|---|---|
| All copies in one round | 7.6, 17.7 became 3.9, 9.0 |
| Pairs from the merge on | Failed attempts fell from 1.0% to 0.5%, and the times stayed |
| Slots of 150 ms instead of 200 | 7.6, 17.7 became 6.7, 15.6 |
| Rounds of 910 ms with slots of 140, instead of 900 with 150 | 0.11 s. The worst layer had 1.6% late cells at 140 ms instead of 3.4%, but the second run also had 8,000 peers instead of 2,000. |
| [Gossip within the uplink's rate](../docs/protocol.md#gossip) | At 200 tips/s, the worst stem layer's late cells at 140 ms fell from 1.6% among 8,000 peers to 0.7% among 6,000, in a run with other rounds. |
| Merging in the leaves instead of one layer before them | Conversations of 32 and 12 instead of 25 and 10. Among 3,000 peers, the time to the release was the same. |

With a round of six slots, a relay's duties in consecutive rounds sent at the same moment. We had first blamed gossip
for those layers' late cells. Holding gossip back before each batch cut them only from 1.9% to 1.4% in layer 5, and from 2.0% to 1.8% in the leaves.

**First hops.** The study gave each root cell a group of 12 relays, so a member could send 96 root cells, and its review proposed groups of 6.
By calculation, 7% of such groups have at most two listed relays, which then get three times their load or more. Instead, each sender
has its own 27 relays for all 9 cells. The load is Poisson, and the model's cost is 2% of a conversation. Under `flood-deep`, the prototype
failed 39% of the attempts, and 11% of the tips now need a retry.

**Small pools.** A sender ignored the bitmap in a pool or group with implausibly many absent relays. That caused 18 of the
study's 118 failures. It now leaves out as many as are plausible, which a corrupt monitor could obtain in any case.

**Why attempts still fail.** One of 2,967 tips was retried among 3,000 peers, and one of 1,617 among 8,000 at 200 tips/s,
against 0.8% in the prototype. Four changes share that gain, and we did not measure them apart: the rule for small pools, one pair layer instead of three,
a [faster bitmap](../docs/monitor.md#the-bitmap), and gossip that no longer queues ahead of cells. A pair with an absent twin is a
single point of failure, and 30% of the pairs are such until the audits finish. These runs precede the deliberate
[skips](../docs/model.md#single-tips), which add 0.03% of retries among 50,000 desks and 0.7% among 1,000.

## What the review of the study required

- **The time of emission must not show the copies.** The prototype built 2, 4 and 6 copies in 2.1, 2.7 and 3.4 ms. Now each of the six cells that could be a copy
  gets a whole stem, and a decoy ends it in layer 2. In 3,000 trees with real ciphers, the median was 3.76 to 3.79 ms for every count, and 3.77 ms for tips and for cover.
  The cells leave on a timer 15 ms into the round. We did not time them on a network interface.
- **Decoys must look alike.** The prototype's decoys decrypted to zeros. Layer 2 could then have told them from the shortened stems, so all bodies are random.
- **One twin must not drop a cell.** A duplicate now keeps its lowest rank, and leaves have no batch limit. We believed for half an hour that
  this made a merge pair followed by a pair of leaves safe. But colluders can flood the honest twin's batch through honest parents, and no
  rank rule helps against that. So the copies merge in the leaves, where a colluding twin sees their number.
- **Late desks.** First hops acknowledge root cells, and a channel pays in advance for its desk's late rounds. That missed slow uplinks: with 1 Mbit/s, the last
  cells of every round are late, and about 3.5% more of the desk's tips were retried. The desk now also tracks each position in its order of sending.
  Colluders within the fault bound cannot push a position across a half.

## The timetable

Among 3,000 peers, 99.97% of the root cells arrive within 200 ms, so a first slot of 250 ms would save 0.15 s. It stays at 400 ms. A desk with 2 Mbit/s of upload
needs up to 380 ms for its root cells, and one behind a geostationary satellite about as long. Both would lose their channels first, and then their anonymous tips.

At first, every node built its tree at the round's start. With 31 idle processes per core, that made timers 180 to 220 ms late at p97, and the
[elastic slots](../docs/monitor.md#elastic-slots) added 1.5 to 2.2 s to every tip. A node now draws its relays and does their key agreements at a random time of the previous round.
The work at the round's start fell from 3.77 to 0.42 ms, and is still within 2% for every copy count. 200 real processes on 6 saturated cores
then had a hop success of 0.97 to 0.99, with extensions of at most 45 ms.

Slots of 130 ms with rounds of 975 ms would save 0.08 s at the median, by calculation. At 200 tips/s, they retried 12 of 2,403 tips among 6,000 peers.
Slots of 140 ms had retried 3 and 10 of 1,617 among 8,000 before the uplink scheduler, and 1 after it. With the queue, 0.5% would move the p99.

`retry_delay_ms` is 2,500. With 1,800, a retry would take 3.7 s instead of 4.6. But gossip took 1.5 s on 16,000 real nodes, and a needless retry shows that its sender is slow.

## Results

Commit 10745674, among 3,000 peers unless stated, with seed 301 in the rows from `evade` on. No run had a violation or refused a tip.
The p99 of these sizes is the queue of the busiest desks, whose second tip in a round waits for the next. That is about 2.5% of
the tips among 3,000 desks, and by calculation 0.8% among 50,000.

| Case | Windows, p99 | Now | Target, p99 |
|---|---|---|---|
| `peak`, seed 201: 2.75 Mbit/s, acceptance in 7.7 s at p99 | 17.7 | 3.23, 4.32 | 4 among 50,000 |
| 8,000 peers at 200 tips/s from uniform senders for 8 s, seed 103: 2.78 Mbit/s | | 3.40, 4.30 | |
| `evade` 0.45 | 17.5 | 3.21, 4.30 | 5 |
| `directory-loss` | 17 to 18 | 3.25, 4.22 | 5 |
| `host-loss` | 17.8 | 3.29, **7.75** | 5 |
| `covert` 52 | 20 to 27 | 3.25, **8.19** | 7 |
| `turn` | 18 | 3.51, **14.2** | 10 |
| `jitter`; `long-round-trips` | Collapse; 28 | 6.12, 7.67; 5.20, 6.42 | 8 |
| `flood-deep` | 27 | 3.30, 12.2 | 15 |
| `quiet`, at 76ba9517 | 17 | 11.2 | 12 |
| `busy-desk`, 1,000 peers | 44 | 37.9, **65.2** | 15 |
| `no-directory`, 1,000 peers | 210 | 30.4, **188** | 30 |

## What stands in the way

- **3 s.** The median at 200 tips/s is 0.48 s until the round, 1.94 s of slots and 0.99 s of gossip. A slot is 80 ms for the longest path
  and 60 ms to upload a batch, and the traces need twelve of them.
- **One retry takes 4.6 s,** so the p99 is about 8 s wherever over 1% of the attempts fail. A lost host fails 1.7% of that run's tips until the bitmap has it.
  Under `covert`, 7% were retried, and both twins collude in 5% of the trees. `turn` needs two retries before the droppers are excluded.
- **`busy-desk` got worse.** Equal cover in a quiet network means one tree every 9.25 s, and its 41 tips need seven. A stride of 3 would take 20 s, for three times the cover.
- **`no-directory`.** With 30% of the hops failing, 7% of the attempts arrive. Even one in every round would need a minute for 99%, and the leak budget permits fewer.
- **Floods of the deep layers** are bounded, not solved. Colluders can send 27 full-depth cells per round where an honest desk sends half of one.
- **Conversations of 35 and 15 tips.** The default permits 31 and 12. Twelve root cells give about 35 among 50,000, but need rounds of 1,065 ms for equal bytes, and a longer first slot.
  That costs about 0.15 s at the median and 0.25 s at p99, by calculation. 15 among 1,000 needs 16 root cells, up to 8 copies and 40% more cells.

Two ideas were not built. Copies that each carry half of a tip, of which any two suffice, would save about a quarter of the bytes
and of the upload time. And stems that branch at random just before the leaves would blur the number of copies, which is most of the leak.

## Upgrading

A stored roster with `merge_window` parses to the default shape, so pending tips need no new roster. It keeps its timetable, because its
activation counts its rounds. Stored overrides of the retired names are left out like any invalid one. `TestUpgradeWithCheckpoints` starts from such a roster and such overrides.
