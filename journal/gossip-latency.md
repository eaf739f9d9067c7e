# Gossip's latency against its floor

## Problem

Spreading from the leaves to 99% of the peers is a quarter of a tip's latency. All figures are medians over the tips of one
simulator run: 2,000 peers on the network of `peak.toml`, 20% dropping, 10% offline, a tree of `2,2` with pools of 500, and 200 tips/s of
4,096 bytes for 5.6 s. Times run from the first honest log that has a tip to 99% of them, from temporary prints in the simulator.

## The floor

A hop is an announcement, a request and a body: 1.5 round trips, 142 ms on average. With about 12 honest links, 4 leaves reach
1,400 peers in log(350) / log(11) + 1 = 3.4 hops, and 35,000 peers in 4.8. That is 0.49 s and 0.68 s.

| Each row adds one cost | To 99% | Adds |
|---|---|---|
| No loss, unlimited uplinks, announcements every 30 ms | 0.52 s | |
| 0.5% loss and uplinks of 20 to 50 Mbit/s | 0.89 s | 0.36 s |
| Announcements in turns of 300 ms | 1.15 s | 0.26 s |
| The log's group commit every 250 ms, after which readers see a tip | 1.29 s | 0.14 s |

The second row is mostly not gossip's to remove. All leaves release a round's 280 tips at once, and a node uploads its share of 1.2 MB or more
in about 0.3 s. Unlimited uplinks alone saved 0.17 s. Shorter rounds would shrink that part. At 3 tips/s the turns were the largest cost:
1.01 s, against 0.63 s with announcements every 30 ms.

## Announcing

| Rule | To 99% at peak | Frames per body | Bytes per body | To 99% at 3 tips/s |
|---|---|---|---|---|
| Turns of 300 ms | 1.149 | 0.565 | 4,598 | 1.01 |
| Turns of 200 ms | 1.040 | 0.648 | 4,611 | |
| Turns of 30 ms | 0.885 | 2.222 | 4,826 | 0.63 |
| A token bucket per link: 2, one per 400 ms | 0.999 | 0.757 | 4,625 | |
| A bucket of 3, one per 500 ms, with bursts only for a tip that one neighbor has offered | 0.968 | 0.727 | 4,619 | |
| A. At once, if the link has announced nothing for 300 ms | 0.984 | 0.611 | 4,605 | |
| B. A, and the acceptor starts no frame for what the dialer has announced | 0.986 | 0.601 | 4,604 | |
| C. B, and the dialer's acknowledgements wait for its keepalive | 0.978 | 0.588 | 4,602 | |
| C with 350 ms | 1.009 | 0.575 | 4,600 | |
| **C with 400 ms** | **1.064** | **0.553** | **4,598** | **0.71** |

Seeds 2 and 3 gave 1.152 and 1.151 s before, and 1.072 and 1.087 s after, with the same frames and 1 byte more. Bytes come before latency,
so I took the interval that adds no frames. 300 ms would save another 0.09 s for 6% more frames. At 3 tips/s, frames rose by 5%.

An [earlier trial](gossip-overhead.md) of announcing at once gained only 30 ms, and was dropped because it marks the leaves more sharply.
It does: a leaf now announces within 50 ms of the public release time, and before within 300 ms. Neither depends on the
sender. On `one-shot.toml --peers 1000` the adversary named 0.4% before and 0.3% after, and the median from submission to 99% fell from 5.91 to 5.71 s.
A design that must hide the honest leaves needs a random delay at the release.

Checking the links every 25 ms instead of 50 gained 8 ms for 3% more frames. A hop count that makes the first hops eager would help most
in a large network, but it tells every neighbor who the leaves are, so I did not build it.

## Directories as neighbors

On loopback, `treecast-lab cost` took 2 to 3 s from a release to 99% at p99, and 2% of all requests timed out. My first guesses were the machine's load and the limit on a neighbor's share. A higher priority
and a build without that limit changed neither figure, but an upload of 1,000 Mbit/s did. A directory polls every 5 ms and announces with each checkpoint, so it offered most tips first, and then served them at half of its uplink.

Each row is one run of 25 s, side by side with the others, on a busy machine with the data on a tmpfs.

| Build | 32 nodes: p50, p99 | Timeouts | 48 nodes, of which 20% withhold and 10% are offline | Timeouts |
|---|---|---|---|---|
| Before | 0.88, 2.05 s | 3,438 | 0.94, 2.70 s | 3,800 |
| **At most 2 open requests to a directory** | 0.50, 0.70 s | 0 | 0.54, 0.78 s | 18 |
| That, and the requester also counts its share, and stops at it | 0.50, 0.72 s | 0 | 0.56, 0.81 s | 10 |

The last was not kept. In `peak.toml` with 3,000 simulated peers, neither changed that time or the ingress. Announcing every 100 ms instead of 400 had hidden half of the problem, for 7% more CPU time.

## Idle traffic

| Ingress of an idle node among 2,000, without cells | kbit/s |
|---|---|
| Probes and other datagrams | 39 |
| Headers and statuses of frames: two thirds are keepalives, and one third carry a bitmap | 26 |
| Bitmaps, which grow with the network | 4 |

Together that is 23% of a budget of 0.3 Mbit/s. The new rule sends nothing more on an idle link.
