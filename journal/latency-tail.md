# The tail of the latency on real processes

The simulator gave a p99 of 7.1 s at 50,000 peers, and no real run came under 10 s. We blamed late cells on full hosts. `docs/scale.md`
has the final runs.

## Decomposition

A temporary build logged each attempt, each dropped cell and each poll that ran or woke over 60 ms late.

| `peak.toml --peers 1000`, seed 1, commit 275a6aa | Over 8 s | Waited for a tree | Needed a second burst | Slow gossip |
|---|---|---|---|---|
| Simulator, p99 10.9 s | 38 of 1,650 | 36 | 2 | 0 |
| 12 hosts: its first 45 s, then 200/s from uniform senders for 25 s; p99 8.8 s | 135 of 6,219 | 126 | 9 | 0 |

**The first guess was wrong: the simulator has the same tail at the same size,** and nobody had run it there. `scale = "rate"` keeps the busiest
desk at about 80% of its trees, and among 1,000 members that desk has over 1% of the broadcasts. With seed 1 it submits 37 in a minute of 43 rounds.
The target of 1% per burst was not the cause either: at the measured hop success of 0.996, 0.1 to 0.5% of the first attempts fail.

Two defects made the queues longer, because each turns a burst into two attempts and so halves a desk's capacity.

## Noise in the hop success

The directory of 1,000 members judges 175 hops a second and averaged over about 250. Three chance losses gave 0.988, at which a burst has two
attempts. It now averages over at least 2,000 hops, unless the short average is under 0.96. From about 10,000 relays on nothing changes.

| Simulator, 1,000 peers, seeds 1 to 3 | Attempts per broadcast | p99 |
|---|---|---|
| Before | 1.08, 1.12, 1.20 | 10.88, 7.61, 8.60 s |
| This change alone | 1.00, 1.00, 1.00 | 10.34, 7.28, 7.52 s |

## Late cells

The wave of gossip after a release peaks at the start of the next round, when all nodes also build trees. Nearly all stalls fell within 200 ms of that moment, and
late cells in the layers whose slots end or begin there. A poll read the datagrams, worked on gossip while the host's other nodes took the cores, and
then closed the batch without the cells that had arrived meanwhile.

1,000 members without colluders on 10 hosts, 200/s for 16 s, three runs of each in alternation:

| Build | Late and unsent cells |
|---|---|
| Before | 1,926, 280, 161 |
| Read the datagrams again before a tick, and date them back by up to 200 ms instead of 10 | 138, 107, 38 |
| And send a batch at the upload rate instead of over the whole sending time | 42, 4, 0 |

The hosts' stalls also became rarer over the nine runs, so compare within a column. The committed pacing is at most three times as fast as before, which the
measured one was not limited to. In the simulator, with 2,000 peers at 200/s from uniform senders, it alone cut late cells from 96 to 23, and left ingress
(1.27) and p99 (8.34 and 8.37 s) as they were. The `delay` behavior then needed 500 ms instead of 350 to make cells late in a small network.

With all three changes, `turn.toml --peers 2000` has a simulated p99 of 25.6 s instead of 26.3 s.

## Rejected

| Option | Reason |
|---|---|
| The core accepts a cell for as long as its batch is open | Built. It needs no backdating, but the core's rule that a cell after the slot goes no further would then depend on the driver, and its test failed |
| First attempts before the rest of a running burst, or two waiting broadcasts in the two root copies of one tree | Not built. Either would shorten a busy desk's queue. But leaves would see a gap between a broadcast's copies, which marks it as one of the few busiest desks' |
| Newest first, or a shorter queue | Not built. Both improve the p99 by making other broadcasts later or refusing them |
| Shorter rounds | Not built. Ingress is 1.27 of the allowed 1.3 |

## What remains

- Among 3,000 members, 0.12% of the cells exceed their edge's limit, which is about a quarter of all lost cells. A higher limit admits more of a flood.
- The one run at 200/s on 3,000 members lost cells in the hosts' tunnels, at 70 honest nodes per host. Fewer nodes per host were not tried, and
  neither was whether the faster pacing adds to those drops. The simulator has 8.4 s at 200/s among 2,000, so a p99 of 8 s at that rate needs more members than that.
