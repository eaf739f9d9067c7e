# Relays behind NAT

## Problem

Only desks with an open port could relay, while all colluders can. In a study of d30afc45, a channel had 2 or 3 tips if half of the honest
desks were behind NAT. With 70% of all desks there, the simulator named 25% of the senders, and delivered nothing if the colluders dropped.
A desk also opened 10 UDP flows a second, which filled a router's table of 1,024 entries within 100 s, and the one-round trees had doubled that.

"Half" and "70%" are shares of the honest desks below, which is `nat_share` 0.4 and 0.56. Simulated figures are single runs.

## Options

That study compared them by its model, with the colluders' best choice of class. Each pair is for half and for 70%.

| Design | Conversation among 50,000 | Retried tips named, % | Why not |
|---|---|---|---|
| Only public relays | 2, 0 | 12, 89 | |
| The same with 16 layers | 14, 0 | 2.5, 20 | Up to 9.6 Mbit/s of upload |
| Hole punching | 37, 30 | 1.6, 1.7 | Publishes every address, and worked in one of four router setups |
| Public forwarders | 26, 15 | 2.2, 3.4 | 1 s more, and the forwarders can drop |
| **Alternate layers** | **41, 20** | **2.0, 3.4** | |

## Decisions

**One rule for every mix.** Outbound layers draw from `max(outbound, public - outbound, 0.4 * all)` relays. Without outbound relays that is all of them, as before.
The first rule was `max(outbound, public)`, to keep colluders that choose the class from concentrating. The leak model refuted it: public colluders then serve at both
ends of a tree, and half behind NAT gave conversations of 21 and 8 tips instead of 34 and 12. The study's ring had the classes in sequence, so that colluders
who were the only outbound relays would have filled whole groups. They are evenly spaced instead.

**Pools last for 256 rounds.** With the [rotation](duty-schedule.md), an outbound relay would have had to open its NAT for about 100 new parents in every round.
We found no rotation that keeps the edges, because the deep pools are too small. Fixed pools had four costs:

- *The audit became unsound.* It sampled layer 3 and relied on the rotation, so the colluders of that one pool could have stood for all.
  It now draws any relay, and sends the probe straight to it. Without the parent, a working relay passes 65% of the probes instead of 42%.
  The parent had also shown that the auditor's cells arrive, which probes of listed relays now do.
- *An excluded relay could wait for hours* for a probe in the layer of its losses. That condition ends with its duty there.
- *A relay's load no longer averages out.* In `peak`, the busiest relay received 2.4 to 2.8 times the mean instead of about 1.4, and we had aimed at 2.
  Leaves are the cause, because they receive three batches and a group has few pairs without an absent twin. Giving them the relays with the fewest other
  duties lowered the maximum from 3.4 to 2.4, and the p99 from 2.1 to 1.7, in sampled trees among 10,000 relays. Groups of 32 pairs would help more, but double a leaf's flows.
- *A small network would leave most relays untested* for minutes, so its pools last for 8 rounds.

The share of retried tips without NAT stayed at 0.5%. Groups have 32 relays instead of 64, which halves the flows and keepalives, and costs half a tip of 35 by the model.

**Majorities.** With 70% behind NAT, the honest public relays that are online are as many as the colluders, so no count of public relays can tell a partition
from silent colluders. We rejected two ways around that. A public relay's report on its outbound peers can be forged. A signed heartbeat that it keeps can be replayed
to prove an old time. So a probe passes one of five gateways, and the reply has a tag under the two ends' datagram key. Five gateways reach 97% of the outbound relays
while half of the public ones are silent.

**Slots.** With half behind NAT, the public relays are fewer than the first pool needs, and the excluded colluders are all among them. 3.7% of the cells for layer 2 were late.
Adding the worst case to the estimate of the [elastic slots](../docs/monitor.md#elastic-slots) halved that, but added 120 ms to each slot when the colluders split between the classes.
The measured crowding adds 20 ms and 50 ms. A longer second slot alone would be cheaper, but the timetable would then depend on the members.

## Flows

Probes go to a panel of 128 relays, of which one is replaced every 4 s. A first version refilled the panel from a limited reserve whenever the score fell.
At the fault bound the reserve ran out, and a node lost its majority after 41 minutes. Draws are now unlimited while a majority is in danger, and the reserve serves only nodes without one.

| Most flows among 50,000 desks, with a timeout of 30 s and 180 s | No relay | Outbound | Public |
|---|---|---|---|
| Cells, from the schedule, across a change of the epoch | 72, 144 | 460, 530 | 520, 590 |
| Own probes, from the prober among mock relays at 180 s | 130, 190 | 130, 190 | 130, 190 |
| Directories and gateways | 1 | 12 | 1 |
| Others' probes and root cells, by calculation | | | 350, 620 |

A real desk among 50,000 mock relays had at most 354 flows in its first 170 s, including the proof at its start, where it had had 1,750.

Lasting flows make stale mappings worse, because every datagram refreshes them, and a large network no longer escapes them by new peers. A node without an
address therefore takes a new port after 10 failures in a row on old flows. Behind a real router that kept its old address, a tip was accepted 27 s after the change,
of which the test waits 20. A public relay cannot change its port, and has no such remedy.

## Results

`peak` among 2,500 peers at 200 tips/s from uniform senders for 12 s, with all colluders public and dropping. Except in the last row, the deliberate
[skips](../docs/model.md#single-tips) were off: they are 0.1% of the tips among 50,000 desks with half behind NAT, but 1.3% among 2,500, and would decide the p99.

| Behind NAT | Seed | p50, p99 (s) | Retried, % | Acceptance, p99 (s) |
|---|---|---|---|---|
| None | 5712 | 3.33, 4.13 | 0.53 | 8.5 |
| Half, before the change of the slots | 5712 | 3.65, 5.20 | 0.86 | 9.1 |
| Half, with the worst case's crowding | 5712, 5713 | 3.79, 4.53; 3.72, 5.55 | 0.45; 0.59 | 9.1; 9.1 |
| Half, with the measured crowding | 5715 | 3.82, 5.63 | 0.91 | 9.2 |
| 70% | 5716 | 6.87, 13.4 | 2.4, of which about 2.2 are skips | 15.7 |

The target for half was 6 s. A retry takes over 7 s, so that holds only while under 1% are retried, and the margin is small. No run had 50,000 peers,
and with its skips `half-behind-nat.toml` has a p99 of 8.5 s among 3,000.
At 70% nothing was refused, but the public relays' uplinks set the pace: a release took 3.3 s to spread instead of 0.85, and the trees 1.1 s longer.
With colluders that also ignore probes, 821 of 838 tips were accepted among 1,000 peers at 70%, and 13 were refused as busy, which we did not analyze.

| Behind NAT | None | A quarter | Half | 70% |
|---|---|---|---|---|
| Tips of a conversation that the budget permits, among 50,000 and 1,000 desks | 35, 15 | 29, 12 | 33, 14 | 22, 8 |
| Named in `retried-tips` under the strongest attack among 1,000, %, with the upper end | | | 0.1 (0.8) | 0.4 (1.3) |

With 40% of the colluders outbound, the last figure was the same. In `spared-suspects` at half, with seeds 5724 and 5725, channels reached 14 tips with all colluders public,
and 11 with 40% of them outbound. The worst lengths named 0.9% (2.1) and 1.3% (2.7). No estimator has a control that depends on the classes.

**Packets.** An outbound relay sends 8.3 keepalives a second at half and 4.5 at 70%, by the schedule. Over all nodes at half, keepalives add about 3.5 packets a second,
and forwarded probes 7 to 11, to 16 probes and replies and 38 cells. A network without outbound relays sends neither.

**Real processes.** `one-machine-nat.toml` ran 60 nodes on 4 cores at 100 tips/s, seed 5731. Linux translated the UDP flows of 24 of them, half symmetrically, with a timeout of 30 s.
After 35 s, the mappings of a fifth of the ports became invalid. All 5,896 tips were accepted and none was lost, with 3.03 s at the median and 7.49 s at p99. That took about 2.6 cores, so we did not try 200 tips/s.

**With slots of 100 ms.** At b0a82aa8, 70% behind NAT among 1,000 simulated peers at 25 tips/s (seed 5754) had all 1,007 tips accepted, with 5.32 s at the median and 14.4 s at p99.
41 tips were retried, of which about 34 are deliberate skips, so the p99 is a retry. A first run, which also awaited all deferrals, had not ended 180 s after its load, and was stopped.

The real run was repeated on 2 cores, where a quarter of the translated ports lost their mappings. None lost a tip or delivered one late. The first two overloaded those cores.

| Commit | Nodes, tips/s, seed | Accepted, busy | p50, p99 (s) | Retried | Load |
|---|---|---|---|---|---|
| fd35794c | 40, 50, 5755 | 3,003, 0 | 5.19, 22.0 | 24% | 82% of the cores; `relay_host_busy` for 8% of the time |
| b0a82aa8 | 40, 50, 5755 | 2,974, 29 | 6.69, 29.6 | 52% | `relay_host_busy` for 12% of the time |
| 32163ea6 | 28, 20, 5756 | 1,171, 0 | 2.44, 7.07 | 3.8% | 52% of the cores |

## Limits

- At 70%, colluders are 45% of the public relays and of the gateways. They cannot step a clock, but could shift it by a fraction of a second.
- A corrupt monitor can leave out only public relays, which the senders' geometric mean over the layers understates.
- Colluding first hops that withhold their acknowledgments make a desk look late more often, the fewer relays are public.
- An appointment of directories cannot call outbound relays, so after the loss of a quorum it more often reports a gap.
- An outbound relay's upload is tested, but not its UDP. One that cannot relay becomes a standby.
