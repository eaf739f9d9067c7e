# Pushing a message while it is rare

## Problem

From the leaves' release to 99% of the peers took 1.37 s among 10,000 peers, against a [floor](gossip-latency.md) of 0.5 to 0.7 s. Frames per delivery must not rise, and bytes by at most 2%.

Unless stated, figures are medians over the tips of one simulator run: the network of `peak.toml`, 200 tips/s of 4,096 bytes for 4 or 5 s, and a temporary trace.
*Default* is 1,500 peers with the default tree. *Flat* is 2,000 peers with `fanout = [3]` and pools of 1,000, so that a leaf has about one tip, as among 50,000.
Runs that should be alike differ by up to 0.03 s and 5% of the frames.

## Where the time went

| Default | 1% | 10% | 50% | 90% | 99% |
|---|---|---|---|---|---|
| Has an offer, ms | 97 | 364 | 566 | 709 | 814 |
| Has the body | 257 | 488 | 722 | 901 | 1,092 |
| The same without loss | 243 | 466 | 686 | 838 | 971 |
| The same with unlimited uplinks, where nothing waits for cells | 196 | 412 | 601 | 746 | 920 |
| Has the body, with the changes below | 85 | 239 | 454 | 616 | 786 |

The log's group commit adds 0.17 s. A request follows its offer within 2 ms on average, so the windows cost nothing. Droppers offer nothing, and 0.05% of the requests timed out.
The simulator does not model polling.

Two findings were unexpected. **The first tenth of the nodes took 45% of the time.** And the links' turns hardly ever ran: only 0.004 frames per body had just offers, while 0.23 announced
a checkpoint's height and took the offers along.

## Options

| Flat | To 99%, s | Frames per body | Kept |
|---|---|---|---|
| Before | 1.15 | 0.84 | |
| A leaf offers at once | 1.08 | 0.91 | No |
| That, and so does a node to which only one neighbor has offered the tip | 1.01 | 5.16 | No |
| The same at most every 275 ms, with a first form of B | 1.07 | 1.02 | No |
| A leaf pushes to all neighbors, which offer at once | 0.90 | 1.38 | No |
| Pushes to a twelfth of the members (0.3% duplicates) | 0.94 | 0.85 | |
| **A. To an eighth (0.7%)**, and offers join every frame | 0.91 | 0.82 | Yes |
| To a sixth (0.9%) | 0.91 | 0.82 | |
| **B. A, and a head that two neighbors have waits for the link's turn** | 0.93 | 0.69 | Yes |
| B with turns of 250 ms | 0.88 | 0.76 | No, see below |
| B, and a push brings all turns forward to 60 ms | 0.86 | 0.80 | No |
| B, and offers join frames after 20 ms instead of 50 | 0.91 | 0.73 | No |

Eager offers fail because each causes a request and a reply for one body. A push is one frame, and replaces such a pair.
Offers that join frames only every 200 ms lost 0.21 s. A request window of 6 gained nothing. A second source after a round trip plus 120 ms gained 0.01 s, and 0.04 s before the commit, for 2.5% more bytes.

On the default tree, turns of 400, 320 and 250 ms gave 0.96, 0.94 and 0.92 s with 0.73, 0.77 and 0.83 frames, against 1.25 s and 0.75 before. So the turns stay at 400 ms.
B changed the p99 of a checkpoint's arrival from 1.04 to 1.07 s after its time.

A count of copies limits the pushes, not a time after the release. It needs no clock, and short round trips cannot turn it into flooding. Among 40 members, over a quarter of the pushes raced
with a pull, so networks under 1,000 members do not push.

## The group commit

Replaying the traced arrivals, a commit every 125 ms gains 0.08 s for twice the syncs. Two commits at fixed phases of the round gain 0.12 s, but 100 ms earlier they lose 0.28 s for a tenth of the tips, and the right phase depends on the network.
A deadline that shrinks with the number of neighbors that have offered the tip gained 0.08 to 0.09 s in the replay, with no more syncs. Built into the core and the simulator, it gained only 0.03 s, for 8% more syncs and a p99 that was
0.07 s worse. I did not find the cause of that difference, and dropped the prototype.

## Result

| Before, after | Release to 99%, s | Submit to acceptance, p50, s | Ingress per payload byte |
|---|---|---|---|
| 10,000 peers for 12 s, three seeds, with turns of 250 ms | 1.37 to 1.39, 0.97 to 0.98 | 7.40 to 7.61, 7.03 to 7.27 | 1.30, 1.31 |
| `peak.toml --peers 3000`, whose p99 from submission fell from 5.43 to 5.22 s | 1.11, 0.82 | 6.68, 6.41 | 1.77, 1.78 |
| 1,000 peers for 10 s under `stall` | 1.19, 0.95 | 7.20, 6.97 | 1.38, 1.38 |
| Under `lie` | 1.10, 0.84 | 7.07, 6.86 | 1.36, 1.37 |
| Under `flood` | 1.13, 0.88 | 7.59, 7.42 | 1.64, 1.61 |

In the first row 1.4% of the bodies were duplicates, and the measured interval had 9% more frames, for 3% more deliveries. That is why the turns returned to 400 ms. The row was not repeated.

On real processes, `treecast-lab cost --nodes 72 --duration 15s` ran alternately on an overloaded machine. The median fell from 1.05, 0.90 and 1.00 s to 0.81, 0.87 and 0.84 s, and the frames from 125 to 139 a second to 103.
The p99 was 1.61, 1.45 and 1.56 s before, and 1.31, 2.56 and 1.28 s after. A delivery cost 113 to 117 µs before, and 113 to 121 after.

## Lying neighbors, and the leaves

A neighbor can push duplicates, or claim a leaf's count for every message. Both spend its link's allowance of 4 pushes a second, which is 2% of the peak load. A unit test covers that bound; no behavior scripts it.
A neighbor that announces heights early could make every head look common, so only neighbors that have not failed a request count.

The forward count tells a leaf's neighbors that it is one, and so would the push's timing. The adversary now uses the count. It named 0.3% of 2,007 senders before and after on `one-shot.toml --peers 1000`,
and 0.9% and 1.0% of 800 on `anonymity/raised-bursts.toml`. With ten layers the figures were 0.2% and 0.3%, and 1.0% twice.
The model still assumes that gossip reveals half of the honest leaves. With `plan --revealed 1`, the default shape's one-shot, retried and channel figures are 0.12, 0.52 and 2.26% instead of 0.11, 0.48 and 2.22%.
