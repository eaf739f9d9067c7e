# Excluding relays by their disputes

## Problem

The [first monitor](relay-monitor.md) excluded a relay only if over 56% of its probes failed, because colluders could make an honest one fail almost that often. `evade` with
probability 0.45 therefore stayed in the pools, at a hop success of 0.94. Colluders that began to drop everything were half out after 10 s, and all after 15 s.

## Options

| Option | Verdict |
|---|---|
| A lost probe lowers the sampling weight of both ends | Not built. It removes as much honest weight as colluding weight, which a list of 35% cannot hold, and every channel pays for it. It also ignores the emitter |
| Children report from which parents they got cells | Not built. It shows the monitor every link, and a dropper can substitute its own cover |
| Relays on duty inject short probes into every layer | Not built. By estimate it gains 2 s among 1,000 members and less among 50,000, whose deep pools are small |
| Rotate the monitor on a timer | Not built. A corrupt directory would get its turn |
| **Charge all three parties, but in credibility.** Test each relay against the network's loss, as a sender and as a receiver, on credible evidence only. Exclude both ends only if neither is credible | Chosen. The bitmap stays binary. It replaces the fixed threshold, the blame ratio, the runs of failures and the reset of ineffective exclusions |

## Steps and wrong guesses

Each figure is one run at 1,000 peers with seed 1. Times count until senders use the bitmap, so they include its 3 s of activation.

| Step | Result |
|---|---|
| The test with a falling threshold, judging at each report, twice the probes below 88% and a bitmap per second in an alert. These were measured only together | All evaders are out 12 s after the first probes. `turn` seemed to be half cleared after 5 s, but an alert from the start of the run had not ended |
| Every alert probe has a delay if only delayed hops fail | `covert` 52 is out after 24 s. Before, 3 of its 22% remained after 100 s, and 14% under the first monitor |
| Pairs are excluded at 1.5 margins above the median debt, instead of at twice the limit | Under `frame` 0.3 the hop success reaches 0.976 after 20 s, instead of 0.957 after 170 s. |
| A relay sends no heartbeat until it accepts cells | **A wrong guess** for the 2.5% of honest relays excluded at the start. Those lost whole batches as senders, and the test took the losses as independent |
| Losses within a second are one incident | That share falls to 0.2% or less. It costs `turn` up to 2 s |
| The threshold rises with the usual loss | With a tenth of all cells lost among 100 relays, under 5 are excluded instead of 12.5 |
| A fixed first term of 40 s or 2 minutes | Rejected. Evaders returned together after 40 s and were 13% of the pools again; 2 minutes is too long for a stall. The term now follows the incidents |
| Incidents per duty instead of per second | Rejected. In a small network one stall hits several duties, and 27 of 100 relays were excluded |

## Results

Seed 1, one run each, with the tree of ten layers. *Before* is 4dda87f2 and *after* is 1b808f38, which has the same bursts. The last column has the final margin for pairs.

| p99 to 99% of the peers | 1,000 peers, before | After | 3,000 peers, after |
|---|---|---|---|
| `turn` | 24.2 s | 15.4 s | 13.3 s |
| `host-loss` | 10.5 s | 10.3 s | 10.2 s |
| `peak` with `evade` 0.45 | 32.1 s | 9.4 s | 9.1 s |
| `peak` with `covert` 52 | 9.5 s | 5.1 s | 5.4 s |

| Colluders' share of the pools, by seconds after the turn | 5 | 7 | 9 | 11 | 13 |
|---|---|---|---|---|---|
| Before | 22% | 19% | 12% | 5% | 1% |
| After | 22% | 9% | 2% | 0 | 0 |
| After, with eleven layers and seed 2. The p99 was 17.4 s | 22% | 17% | 5% | 0 | 0 |

Clean pools within 6 s are out of reach. By estimate, noticing the loss, ordering probes, waiting for each relay's duty and signing take 4 to 6 s, and activation 3 s.
A bitmap one second sooner when many relays stop gained nothing measurable in `host-loss`.

Under `evade` the hop success rises from 0.94 to 0.996. It dips to 0.973 once, when the short terms end. `covert` 52 takes about 80 s among 3,000 peers, because few probes reach the delay layer.

| Attacks and faults, 1,000 peers, 150 s | Before | After |
|---|---|---|
| `frame` 0.3: colluders' share of the pools, from 22% | 26% | 22%, and 11 to 16% after 45 s. With 2 margins for pairs, after 150 s |
| `frame` 0.03, with new victims every 40 rounds | Not run | At most 23% |
| Every relay loses 5% of its batches, in a patched build: honest relays excluded | 8 to 15%, rising | **22% for 15 s**, then falling to 1% |

## The absence limit

With half of the members behind NAT, colluders are 40% of the relays, and a tenth are offline. A list of 35% left them 23% of the pools: the p99 was 178 s, and 54 tips stayed pending among 1,000 peers.
With a list of up to 50% they leave, and among 3,000 peers the p99 is 18.8 s and P5 holds.

**That costs anonymity under a corrupt monitor.** Senders cannot tell its list from an honest one. When it left out three quarters of the honest relays among 1,000 peers, colluders named 20.5% of the
senders, and 12.9% before. The difference should be larger in larger networks, whose pools allow less for chance. So only the operator's node has the higher limit.

## Not solved

A monitor that lies about the relays keeps its role. Other directories could compare its hop success with their batch sizes, but colluders can both fill and empty batches, and so protect a liar or depose an honest monitor.
