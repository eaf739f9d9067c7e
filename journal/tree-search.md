# The search for a better tree

Figures are calculated by package `format/leak` unless marked as simulated. *Lengths* are the tips of a conversation among 50,000 / 1,000 desks.

## The problem

The [one-round trees](one-round-trees.md) missed three targets at once. Conversations had 31 / 12 tips instead of 35 / 15. Cells took 2.75 Mbit/s instead of 2.7, and with their
seals half of a node's CPU time. And the p99 was 4.28 s, of which the round and the tree are 2.9 s. Two thirds of the leak was the number of copies, which a colluding leaf counts.

## Other structures

*Cells* are those of one tree. The first row is the starting point: b = 9, 2 to 6 copies, 12 layers and batches of 14.

| Structure | Lengths | Cells | Skips among 1,000 | Verdict |
|---|---|---|---|---|
| The starting point | 31.8 / 11.6 | 36 | 1.6% | |
| 3 to 7 copies | 27.1 / 10.1 | 41 | 0.9% | Fewer failures, but a count of 1 or 2 then proves a drop |
| 2 to 8 copies, mostly few | 31.3 / 11.3 | 35 | 1.9% | No gain |
| The best weights of 1 to 6 copies and the best thinning, by hill climbing | +3% | 35 | 1.8% | Not worth six more parameters |
| Two first hops for each of 5 stems or decoys | 28.3 / 10.2 | 36 | 1.9% | See below |
| The same with 6, of which 2 to 5 are copies | 33.4 / 12.5 | 40 | 1.5% | Below b = 11 at equal cells |
| 11 or 10 layers | 27.9 / 11.3, 20.9 / 10.7 | 36 | 1.6% | Each layer saves 0.14 s |

**Pairs of first hops** were our best guess, because they lower the share of the copies that colluders can drop from 22 to 12%. But a colluding second hop then knows the sender
nearly twice as often, and sees which cells are decoys. The noise that hides a drop falls as fast as the drop.

These were estimated by hand, and not built:

| Idea | Why not |
|---|---|
| Each stem reaches only some twins | Gossip shows whether each twin releases, so every attempt would show a count instead of 40% |
| A blind second twin, whose own leaf releases only if gossip has not brought the tip | 28% of the attempts would show their count. But colluding neighbors can delay that leaf's gossip, so it must wait as long as a retry |
| A merge pair in a pool so large that colluders cannot flood it | Its relays mix one cell each, so it costs a layer that hides nothing. 1,000 desks have no such pool |
| Stems that branch before the leaves | A leaf groups its parents by their public groups, and recovers the stems. One common group would cost half a layer of traces, and 12 to 24 seals |
| Copies of half the size, of which any two suffice | More cells and more seals, which are what costs CPU time |
| Second hops that acknowledge, so that the sender replaces dropped copies | Two more transits, and first hops can drop the replacement |

## The parameters

The optimum is flat. At equal bytes, two root cells cost 0.11 s and add 8% to the lengths, a layer costs 0.14 s and adds 12%, and four more cells per batch cost 0.13 s and add 4%.
So 35 tips cost about 0.13 s in any way. A latency of 3 s was out of reach either way, and the lengths were required.

| Change | Lengths |
|---|---|
| The model counts skipped attempts among the failures that hide the colluders' own. It had ignored them | 31.8 / 11.6 became 32.0 / 13.0 |
| b = 12 in rounds of 1,060 ms, with 2% more cells and 8% fewer seals a second | 35.8 / 14.4 |
| Under 2,000 desks, b = 14 and thinning from layer 7 | 15.0 |
| Groups of 32, 16 or 8 relays, whose cells could share packets | 1, 5 and 12% shorter among 50,000. From 16 on, two hops no longer reach every pair of leaves |

b = 11 with batches of 16 was as good by the model. It was dropped because such a batch outlasts its slot on a default uplink. The price of b = 12 is the desk's own uplink, which needs
2.3 Mbit/s instead of 1.7. A retry now leaves after four rounds, or 4.2 s instead of 4.6.

**Outbound relays.** The first design drew their layers from as many relays as there are public ones. Colluders that all stay public then have both the first hops and a part of the leaves,
and half of the desks behind NAT gave 21 / 8. Drawing from fewer public relays gives 34 / 14.

**A monitor that empties one pool.** A sender was charged by the geometric mean of its layers' eligible shares. But the first hops cause 33 to 48% of what a lower share adds to the leak, and the leaves 23 to 38%.
Leaving out a third of the leaves thus raised the charge by a quarter of its true cost or less, and pools now last for minutes. The mean now weights both ends.

## Sending to the farthest child first

A slot covers the longest path after the last cell of a batch, so a relay that knew its children's delays could send to the farthest first. A Monte Carlo model promised 18 ms per slot.
In the simulator, with the true delays, 2,500 peers and 200 tips/s, late cells fell from 1.0 to 0.3%, which is worth 11 ms per slot. A real node measures a delay only to within its poll interval
of 25 ms, and would need 170 more probes per epoch. It was not built.

## Shorter slots

Each figure is one simulated run with 2,500 peers and 200 tips/s, where senders skip 0.6% of the tips.

| Slots, rounds | Gossip | Late cells per stem | Retried | Median |
|---|---|---|---|---|
| 140 and 1,060 ms | Offers | 12% | 1.4% | 3.61 s |
| The same | Stripes | 12%, of which 8% in layers 7 and 8 | 1.2% | 3.33 s |
| 130 and 1,105 ms | Stripes that yield to cells | 13% | 1.2% | 3.26 s |

Each 10 ms of a slot changes the late share by a factor of about 2.5. Slots of 130 ms would thus spend all that yielding has gained, for 0.07 s and 4% fewer cells. The p99 becomes a retry at 1%, so they stay at 140 ms.
A round must also be near an odd multiple of half a slot, or a relay's batches collide. So the next longer round is 1,190 ms, and **cells stay near 2.8 Mbit/s instead of 2.7**, by calculation from the earlier measurement.

## Small networks

The same tree keeps P4 from 250 desks on, with conversations of 6 tips, bursts of 2 and skips of 3.2%. A sender now draws itself like any other relay, because never doing so revealed 0.04 bits per tip there. Among 150, bursts of one attempt would still keep it, but the busiest desk of the peak alone
sends almost 5% of the tips. The deferral is not capped. A cap of 7.2 hours would hide a tip among 18 returning desks instead of 72, so it can take 29 hours.

Smaller networks keep the short plain tree, which is only a set of parameters. Without a monitor, and with 30% of the relays failing, 39% of its attempts arrive against 7%.

## Results

Among 3,000 simulated peers, with seed 560003, the median and the p99 of `peak` went from 3.2 and 7.3 s to 3.1 and 4.0 s. That includes [split trees](series-budget.md) and stripes, which we did not measure apart.
Among 1,000 desks the skips still exceed 1%, so the p99 is a retry. Even 16 root cells and 7 copies would need 0.8%.

[The manual](../docs/results.md#anonymity) has the scripted attacks. They name about half as many senders as the model permits. The checker's criterion, an upper end within 5%, needs over 400 channels of each length at 3%,
and the budget ends many channels early. So `quiet` fails it at 14 tips with 3.0% (5.4), and several rare lengths and retried shares are undecided. The retried tips of `poor-links`, at 3.6% (7.7), most need a larger sample: no skip covers a desk's own late rounds.
