# Telling a minority partition from a healthy network

## Problem

"Accepted" must be false in a minority partition. Neighbors cannot show that: dead links are replaced, and within seconds
every neighbor is on the node's own side. The evidence must also be gathered at a constant rate, or probing would mark the
nodes that have something pending.

## Options

| Option | Why not |
|---|---|
| Acknowledgements of first-hop cells | Free, but only 3 samples a second, and feedback on cells invites signalling |
| A fixed window of probes with a threshold | Telling 0.65 from 0.5 at 1/1000 each way takes about 400 probes, which is 50 s at 8 a second |
| One point per answer, minus one per silence | Has no drift at an even split, so both halves would accept |
| Only the long-run score | It is still high for about 6 s after a partition begins, and a tip released just then would be accepted on the wrong side |

## Choice

A sequential probability ratio test of 1 − `fault_bound` against one half, clamped so that it follows changes, plus a
second, small sum over only the probes sent after the neighbors acknowledged. A healthy node needs 27 answers to become
ready and 8 to confirm a checkpoint. At the bound, with 0.65 answering, a checkpoint takes about 5.5 s on average.

That small sum was too weak for an even split. A test found that a node with a full score and half of the relays still
reached it in 40% of trials before the score drained, which takes about 18 s there. Demanding 6.9 nats every time would add
3 s to every acceptance. But an even split cuts one of 8 links with probability 0.996, so a lost link now demands the full
6.9 nats, and the even split passes in 17 of 5,000 trials. My first version restarted that proof at every lost link, and a
node whose new links kept breaking never accepted anything. Links opened during a proof no longer restart it.

An unanswered probe is repeated once. Without that, 5% packet loss takes 10% of the probes, and a network at 30% faults
would sit at 0.63 instead of 0.69, close to the test's point of no drift at 0.576.

Links that were dialed without a majority are not a uniform sample, and after a long partition the two overlays have no
link between them. So a node replaces all its outbound links when it regains a majority. The history streams of the new
links then carry what each side missed.

The same probes carry the clocks. A plain median of 64 samples flips to the liars in 1% of windows when 35% lie, so a step
of more than a second needs 39 of 64, which they reach with probability 2·10⁻⁵.

The answer to the submitter falls on a fixed deadline, not on the moment that the evidence arrives. Colluders answer a
fifth of the probes, so they could otherwise delay the answers of chosen suspects and watch when a channel continues.

## A minority of 44%

On real machines it accepted for 19 s after the cut. I expected false proofs, but at 44% those have a probability of about
e^−12. The evidence dated from before the cut: the backlog of the dead links held the answer back, and once they were
replaced on the node's own side, nothing did. With 1,000 simulated peers, 23 broadcasts were accepted that way, and none now.

| Gap | Change |
|---|---|
| Suspicion held back new evidence, but not answers on old evidence | It blocks acceptance too |
| The 2 nats could pass in the 2.5 s before any link counted as silent | They count only as far as every uniform link has been heard. The keepalives exist anyway |
| A link raised suspicion once in its life | Every silence does, and the third closes the link, so a colluder cannot keep a node in doubt |
| Near an even split, some node of thousands gains a majority by chance | Only neighbors with a majority of their own count |

No probe or frame was added. Having neighbors report their suspicion too was not built: colluders could keep most nodes in
suspicion, and so stall all.

## One proof, at a variable probe rate

The rules above still [failed](real-machine-faults.md#failure-5-acceptance-55-s-into-a-minority) for a node with all 8 links on its own side, and each patch gave colluders another
way to delay one node's acceptance. All of them worked around one assumption: that the probe rate must be constant. It must only be independent
of the outbox. A rate that follows the replies reveals nothing but the replies.

The fixed alternative wasted probes too. Testing 65% against 50% gains 0.20 nats per probe where 90% answer, and the best test 0.37. A uniform mixture
over the alternatives gains that much at every share, for a price of about 2 nats, and its bound holds for any batch sizes.

I compared schedules in a model with random replies, a threshold of 13.8 nats and a maximum age of 4 s. "Switch" is the share of nodes without
a proof at the worst moment after 90% become 70%, which colluders can do to any node.

| Batch sizes, by batches since the last proof | Probes/s at 100, 90, 70 and 65% | No proof at 90, 70 and 65% | Switch |
|---|---|---|---|
| Always 8 | 16 | 10%, 99%, 100% | 100% |
| Always 64 | 128 | 0, 0.1%, 20% | 0.2% |
| From the smoothed share, for a proof in 4 batches, then doubling | 12, 25, 122, 195 | 0, 0, 0 | 0 |
| 4, doubling to 256 | 21, 34, 96, 149 | 0, 0, 1.0% | 0 |
| **8, 8, 8, 16, 32, 128, 256** | 16, 27, 95, 141 | 0, 0.01%, 2.3% | 0.02% |

The estimating controller never lapses, but costs a third more under attack, needs an estimator, and takes a batch longer in a healthy network, where small networks
check after 3 s. The table is one line. A maximum age of 4.5 s saves about 15% of the probes at 70%, but leaves only 0.5 s for the outbox's sync.
Probing peers that answered before would show a cut with fewer probes. It was not built, because it needs a second estimate, of the share that those peers are.

| Simulator | 8ccc1b8 | 67808ba |
|---|---|---|
| Cuts of 48% among 100 peers that broke the rule: seeds 1 to 100 of both `internal/lab/fuzz/testdata/minority-with-a*.toml` | 6 of 200 | 0 |
| Cuts of 49.9% among 1,000 peers, at 100 broadcasts/s | 2 of 12 | 0 |
| p99 from submission to acceptance, 100 peers and three seeds: 10% offline | 9.2 to 9.3 s | The same |
| 28% offline | 28.6 to 29.1 s | 9.3 to 9.5 s |
| 33% offline | 37.1 to 43.1 s | 9.4 to 10.1 s |

Links no longer take part, so the suspicion, its exemption for new links and the count of silences are gone. The majority test still reads only 8 probes a second:
with all of them it would err as often per excursion, and so up to 18 times as often per hour, and each error replaces all links.

My model had no round trips, and an independent review found what that hid. Above 500 ms the newest batch, which is also the largest, has no replies yet when the
proof is evaluated. With 33% offline, 90 of 195 simulated broadcasts stayed pending. A proof may now end one batch earlier, and none stays pending. A batch also closed
before its repeated probes could be answered on such a path; it now lasts 500 ms longer.

On real processes with all relays reachable, so at 16 probes a second instead of 8, the cost is within the noise. I ran
`bench/compare --rounds 1 --size 4096 --duration 8s --direct-nodes 0` alternately at 8ccc1b8 and 8d88d7b. CPU per delivery, adjusted to one tree, went from 85, 71 and 96 µs
to 76, 81 and 97, and ingress per payload byte from 1.11, 1.16 and 1.08 to 1.16, 1.15 and 1.10. Unadjusted CPU went from 176, 177 and 205 µs to 182, 209 and 202, which is
0.216 to 0.225 and 0.223 to 0.229 of GossipSub's. An idle node went from 0.67, 0.69 and 0.78% of a core to 0.69, 0.71 and 0.83%, and from 0.85, 0.88 and 0.86 Mbit/s to
0.88, 0.88 and 0.87. The host was contended during the last old run and the last two new ones. The higher probe rates were not timed.
