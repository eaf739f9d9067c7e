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

## What an entry relay and a parent learn

- **An entry relay learns the leaves** of every tip in its stripe, and with 8 of them nearly every stripe has a colluder. A leaf's neighbors learned the same from the copy count of its pushes, and 97% of the leaves had a colluding one.
  The adversary's recorder now takes the leaves from the releases. A leaf's neighbors no longer see it.
- **Nobody learns how many copies arrived.** A leaf sends each tip once, when its slot ends, whatever number of cells has merged. It sends nothing for cover, as before.
- **A parent learns nothing about senders.** Subscriptions follow from the neighbors' routes and the pushes' times, and gossip cannot tell which tips are the node's own. A sender gets its own tip like any other.
- **A twin cannot postpone a tip** by sending it to the entry relays first. They ignore a past round, and move a tip of the next round forward when the other twin's copy arrives.
- **Entry relays are a target.** Colluders can use up their allowance, or flood them off the network. That stripe then takes the time of offers alone, and nothing is lost.
