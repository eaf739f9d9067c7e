# Stripes: push trees from subscriptions

The rules are in [the protocol](../docs/protocol.md#stripes). They replace [the pushes to a quarter of the nodes](gossip-push.md).

## Problem

At 12cab0e2, gossip took [0.98 s](time-of-one-round-trees.md) from the release to 99% of 50,000 peers, against an aim of 0.65 s, and 35% of a node's CPU time.
[No setting](uplink-scheduler.md#latency) of offers and pushes came below 0.88 s, because a pull takes three trips and three frames, and the log's commit adds 0.17 s.

Unless stated, figures are single simulator runs on the network of `peak.toml`, with 0.5% loss and 200 tips a second. Times are from the release to 99% of the honest peers for the median tip, with the commit.

## The first version lost

It followed a study of d30afc45: 16 stripes, subscribers served in the order of their arrival, and no change to the commit. With a one-layer tree among 6,000 peers it took **1.22 s against 0.93 s**.
Even without colluders, 2,500 peers took 1.02 s. A stripe's frame has 41 packets, so a fifth of all hops wait for a retransmission, and its size varies by 30% between rounds, which multiplies the queues.
A pull avoids both by asking whoever is first. The study had predicted this for loss, and I had taken its figure without loss as the lead.

A throwaway model of the trees alone then compared the options. It has 6,000 peers and no commit.

| Model, with 4 honest entry relays | To 99%, ms | Kept |
|---|---|---|
| 16 stripes | 930 | |
| The same without loss; with one parity packet per frame | 707; 736 | |
| **32 stripes** | 762 | Yes |
| 64 stripes | 685 | As `stripe_count` |
| 32, and **children in the order of their subtree sizes** | 710 | Yes |
| 32, and the nearest child first | 758 | No |
| 32, and a second parent for subtrees of 16 nodes or more (2.9% duplicates) | 739 | No |
| 32, and 12 outbound links | 737 | No |
| 32, and 16 honest entry relays | 691 | No: a leaf's further copies take about 45 ms |
| 32, with other weights for round trips, queues or hops, or 80 rounds to settle | 743 to 771 | |

With 2 entry relays, which is like 8 among 24,000 peers, and ordered children, 32 stripes took 761 ms, and 616 ms with a parity packet.
**So 0.65 s under loss needs pushes as datagrams with parity.** That was not built, because it needs congestion control of its own, and a path through every NAT.

## Each change

The rows are the default tree among 3,000 peers, with 20% dropping and 10% offline. The first four have rounds of 925 ms, and the others the later 1,060 ms.

| Version | To 99%: median tip, p99 | Duplicates | Frames per delivery |
|---|---|---|---|
| Pushes to a quarter | 1.01, 1.23 s | 3.0% | 0.77 |
| 48 stripes, ordered children, and no parent that the monitor leaves out | 0.90, 1.16 s | 0.8% | 0.75 |
| A sync after most of a round, and prompt ones for the rest | 0.74, 1.02 s | 0.6% | 0.70 |
| A busy node announces a head on 5 links at once, which delays acceptance by 0.08 s | 0.74, 1.03 s | 0.6% | 0.64 |
| Pushes to a quarter, with the longer round | 1.04, 1.25 s | 3.1% | 0.73 |
| **32 stripes, and pushes that yield to cells** (a7f8d965) | 0.84, 1.08 s | 1.1% | 0.49 |
| That without yielding | 0.83, 1.08 s | 1.1% | 0.48 |
| About that with 48 stripes; with 64 | 0.80; 0.79 s | 0.8; 0.7% | 0.58; 0.65 |

**More than half of the gain is the sync's.** Offers could have had it too, but they do not show when a round is complete, and [an earlier attempt](gossip-push.md#the-group-commit) gained 0.03 s.

| 10,000 peers, 9 s of load, seed 830010 | To 99% | From the submission: p50, p99 |
|---|---|---|
| 8 entry relays | 0.90, 1.08 s | 3.38, 4.30 s |
| **16, and a late push takes back its miss** (18cb4488) | 0.85, 1.03 s | 3.33, 4.04 s |
| That with more weight on round trips, and more tolerance for lateness | 0.87, 1.02 s | 3.35, 4.48 s |

A checkpoint reached 99% of those nodes 1.08 s after its time. Among 2,000 peers, 1,000 tips a second of 800 bytes took 0.80 s with 0.11 frames per delivery, and none was refused.

With half of the honest desks behind NAT and all colluders public, 1,500 peers took 1.15 s, and 1.83 s with offers alone. The busiest relay uploaded 1.7 times the mean either way.

**The deadline must follow the uplink.** Among 500 peers on 20 Mbit/s, a fixed 750 ms gave 1.55 s and 10% duplicates. A deadline of 1,010 ms gave 1.33 s, and 1.03 s with 2% once
the routes ignored the neighbors' reported load, which their promises had counted already. Offers alone took 2.05 s.

## Colluding parents

1,200 peers with a one-layer tree, 20 s of load and seed 2. `bad-parent` relays cells and offers everything, so only its children can notice it.

| Colluders, 20% | Stripes: worst round, last rounds | Pushes to a quarter |
|---|---|---|
| Turn to dropping everything after 6 s | 1.28, 0.74 s | 0.92, 0.90 s |
| `stall` | 1.43, 0.96 s | 1.18, 0.86 s |
| `bad-parent` drops half of the rounds | 1.42, 0.90 s | Does not apply |
| It also promises 500 ms too early, and drops 30% | 1.72, 1.07 s | Does not apply |

So **colluders can make stripes slower than the earlier pushes**, by 0.2 s for long and by 0.8 s for some rounds. I kept stripes because the main job gains 0.2 s and a third of the frames, and no attack loses a tip.

**The worst case** is that all colluders promise falsely and drop everything, from the first tip on. Among 10,000 peers the slowest tips then took 1.9 s to 99% of the desks, and 2.4 s to the last one.
A sender decides on a retry after 2.2 s, so in those rounds a few desks can retry a tip that has spread. 50,000 peers have one more hop of offers and twice the entry relays, and were not run. `retry_delay_ms` must not shrink.

False promises first ended the trees for good, at 1.5 s. Honest nodes passed them on, so all links missed alike.

| Remedy | Result |
|---|---|
| Subtract the lateness that most links share | Alone, nothing |
| A node that has missed a stripe delays its own promises | The trees recover within 20 rounds, to 1.0 to 1.1 s; without it, 1.3 s |
| A miss counts as 2.5 to 3 s instead of 1.5, and the tolerance is halved | Needed too; without it, 1.25 s |
| Only an entry relay's promise may be under 185 ms | I dropped it for a gain of 0.06 s among 2,500 peers. Among 10,000 it cut the worst case from 2.1 to 1.9 s, and from 2.8 to 2.4 s at the last desk, so it is back |

Part of that 1.5 s was my own bug: a repaired tip waited for the next round's deferred sync.

A public tip now leaves a desk whose TCP is cut, because it goes to the entry relays as datagrams. If the cut outlasts the history, it ends as *listed* instead of accepted.
The three fault tests that cut TCP for that long therefore run without stripes. A fourth has them, and requires that the majority delivers every such tip.

## CPU time did not fall

`treecast-lab cost` ran both versions at once on three cores each, with 20% withholding and 10% offline, before the last changes to the syncs.

| Nodes | Pushes to a quarter | Stripes |
|---|---|---|
| 40 | 4.12% of a core, 134 frames a second | 4.31%, 113 |
| 32 | 3.87%, 134 | 4.36%, 119 |

In the second pair's profiles, reading and writing frames took the same time. Syncs and the API's stream took 5% of a node more, and the releases 3%, which only a network of this size has in such numbers.
The syncs were then made fewer, but that was not measured. The study's 15% came from 16 stripes without entry relays, whose offers left every 2 s.

Of about 80 frames a second, 30 are pushes, 15 a round's offers, 10 bitmaps, and most of the rest checkpoints. Pushing those along a tree would save about 15, but a colluding parent could then delay them beyond the 2 s after which senders act.

On real hosts with 16 nodes per core, all nodes handled a round at once and delayed their cells. So extended slots now stagger the stripes. That also adds up to 0.7 s, by calculation, where round trips of 420 ms extend the slots.

## Overload

The seeds 830001 to 830005 were fixed beforehand.

| Scenario | P1 and P5 | Refused |
|---|---|---|
| `morning-return.toml` at a7f8d965 | Kept in 5 of 5 | 0.2, 2.7, 6.6, 8.0 and 8.3%; before, up to 20% on other seeds |
| `overload-with-churn.toml` at 347be081 | Kept in 5 of 5. At a7f8d965, seed 830001 had 13 deliveries to returned desks up to about 1 s late | 80 to 81% |
| `overload-with-churn-1000.toml`, seed 720001, shortened and without `require_recovery` | No late delivery at 99% of the desks, instead of 429. **7 deliveries to returned desks were late**, the first by 1.2 s | 79% |
| `thin-uplinks.toml` at 9db7fcad, seed 830001, with 50 s of load and a drain of 40 s | No late delivery, and 4 tips still pending. The median tip took 20 s. With offers alone, 46 tips were late and it took 46 s | 30%; with offers alone 16% |

The three mass returns that refused most had a stalled chain during the outage. Both first late deliveries were tips that were submitted 21 and 33 s before their acceptance; they were not traced further.
The thin uplinks [cannot carry](admission-rate.md#what-remains) their load. In one traced run, admission reacted only after 30 s, while the thin desks fell behind. Only relays report a backlog, which is the likely cause.
Among 100 peers, an overload carries 4 to 9% fewer tips with stripes, because six leaves each send to three entry relays. It spreads them in 3.1 s instead of 4.2 to 5.8.

## What an entry relay and a parent learn

- **An entry relay learns the leaves** of every tip in its stripe, and with 8 or more nearly every stripe has a colluder. A leaf's neighbors learned the same from the copy count of its pushes, and 97% of the leaves had a colluding one.
  The adversary's recorder now takes the leaves from the releases. A leaf's neighbors no longer see it.
- **Nobody learns how many copies arrived.** A leaf sends each tip once, when its slot ends, whatever number of cells has merged. It sends nothing for cover, as before.
- **A parent learns nothing about senders.** Subscriptions follow from the neighbors' routes and the pushes' times, and gossip cannot tell which tips are the node's own. A sender gets its own tip like any other.
- **A twin cannot postpone a tip** by sending it to the entry relays first. They ignore a past round, and move a tip of the next round forward when the other twin's copy arrives.
- **Entry relays are a target.** Colluders can use up their allowance, or flood them off the network. That stripe then takes the time of offers alone, and nothing is lost.
- **Only a node's parent and children see when it got a tip,** because its offers leave at a fixed time. The positive controls that need that moment, or a request, therefore run with `stripe_count = 0`.
  A [later control](causes-of-retries.md#the-times-of-pushes) covers what its children see.
