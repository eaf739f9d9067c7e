# One-round trees on real machines

**Question, written before the runs.** One machine cannot hold 1,000 nodes at the peak, and the simulator has no CPU time. So do the new trees, and then the new gossip, work when
every node has its share of a core and packets cross a network? How many nodes fit on a core, what does a tip wait for, which desks are last, and which part of a node grows with the network?
A small network first checks the method. The largest run of this series only has to show the bottleneck.

**Answer.** 8,000 nodes at 8 per core deliver in 3.5 s at the median and 7.7 s at p99. They mostly wait for the timetable, and the p99 is the 1.6% of the tips that need a retry.
At 16 per core, the first builds overloaded the hosts. [After the cuts](#after-the-cuts-of-packets-and-wake-ups), 4,096 nodes fit at that density, but [32,000 collapsed](#32000-nodes).

## Method

The hosts are virtual machines with AMD EPYC cores, round trips of 2 to 3 ms and an MTU of 60,000. Their traffic crosses tunnels that use their own cores, and their speeds differ. The monitor has a host of its own.
The scenario is `scenarios/hosts/scale-steady.toml`: 45 s of 200 tips a second with 4,096 bytes, while 20% of the desks drop everything and 10% are offline. Each row is one run, and every delivery was compared byte for byte.
The hosts' figures are means from 5 to 40 s, from `/proc`. From the second build on, the nodes had a lower priority than the tunnel, as they would beside a network card's driver. That change was not measured by itself.

## The table

Both runs are at 2ae09f46, on the same 250 hosts with 4 cores. The first has the default parameters. The second has the cheapest setting of the small runs below, with 8 stripes and uplinks of 200 Mbit/s.
Times are seconds since the submission, for the tips whose senders kept running.

| | Limit | 8,000 nodes: typical tip | 90% of the tips | 99% | Last tip | 16,000 nodes: typical tip | 90% |
|---|---|---|---|---|---|---|---|
| Stored, with the receipt | 0.003 | 0.01 | 0.08 | 0.48 | 6.8 | 0.08 | 0.83 |
| Through the tree, at its first desk | 0.025 | 2.53 | 2.96 | 6.69 | 12.2 | 7.7 | 30.3 |
| At half of the desks | 0.04 | 3.08 | 3.50 | 7.26 | 12.6 | 10.3 | 32.5 |
| At 90% of the desks | 0.04 | 3.22 | 3.65 | 7.39 | 12.7 | 11.2 | 33.4 |
| **At 99% of the desks** | **0.045** | **3.53** | **3.98** | **7.69** | **12.8** | **16.8** | **38.4** |
| At the last desk | 0.045 | 4.46 | 5.64 | 8.54 | 13.0 | Unfinished | Unfinished |
| The long tail, from 90% to the last desk | | 1.23 | 2.21 | 3.14 | 3.7 | | |
| Accepted | 0.06 | 6.08 | 6.76 | 10.4 | 11 unfinished | 15.3 | 37.3 |
| **A host's cores, %** | | | | | | | |
| Computing, in user space | | 18 | | | | 28 | |
| In the kernel, for sockets, files and scheduling | | 29 | | | | 41 | |
| Idle while a disk write is pending | | 3 | | | | 2 | |
| Taken by the hypervisor | | 11 | | | | 14 | |
| Idle, awaiting timers and packets | | 39 | | | | 15 | |
| Of the first two, the tunnel and the kernel's threads | | 24 | | | | 34 | |
| **An honest node** | | | | | | | |
| On a core, % | 1.0 | 3.6 | | | | 2.7, at 128 tips/s | |
| Its threads' wait for a core, per second | 0 | 0.25 s | | | | 1.13 s | |
| Packets received per second | | 196 | | | | 168 | |
| Cells that arrived late, and that missed their slot before leaving, % | 0 | 0.6 and 0.8 | | | | 5.6 and 4.3 | |

**The limit** is [the earlier calculation](where-the-time-goes.md#the-table) for these paths, and a minimal program's CPU time. On Internet paths, this level of anonymity needs [1.4 s](time-of-one-round-trees.md), and the timetable is made for those.

**8,000 nodes** lost and refused nothing in 51 million deliveries.

- The typical tip waits 2.5 s for the timetable, and then spends 1.0 s in gossip.
- 144 of 8,961 tips were released after 6 s or more, which is a retry. Hop success was 0.974 to 0.992, but the slots were never extended, which needs delays beyond the guard at about a third of the relays.
- The hosts of the last desks were slow. Three of the 250 had the last desk of 52% of the tips, and the hypervisor took 50 to 53% of their cores.
- The monitor's host had 8 cores, and its node used 4 of them throughout. We did not profile it. A new network's first tokens take half of the monitor's cores.

**16,000 nodes** lost, repeated and changed nothing, but **failed the checks of P1 and P5**. They refused 0.9%, from 35 s on, and 163 tips were still pending 40 s after the load.
25,553 of 98 million deliveries were over 30 s late. One host had the last desk of 91% of the tips. It was 5% idle from 10 s on, and its nodes delivered about 90 tips a second until the end.
Stripes that were staggered over the round did not keep the cells on time. That change has no run of its own.

## What stands in the way

- **4 s at 8 per core** needs under 1% of retries, so slots that follow the slowest fifth of the hosts, or the exclusion of those hosts.
- **16 per core** leaves 6.3% of a core for each member. At 8 per core, a member takes 5.8% with its share of the tunnel and the reader, and the hypervisor another 1.4%. That is 58% of the cores, at which 1.4% of the cells already miss a slot.
  A node receives 63 datagrams and 84 frames a second, and about 50 acknowledgments of TCP. Fewer stripes, checkpoints, offers and probes would each remove 10 to 25 of those.
- **Refusals come too late** to keep such hosts from a backlog, and [the hosts' share](saturated-hosts.md) needs half of the relays to be saturated.

## How many nodes fit on a core

These runs had 64 hosts with 2 cores. The two builds had different sets of hosts. None lost, repeated or changed a tip.

| Build | Nodes per core | p50, p99 to 99%, s | Refused; pending 40 s after the load | Node, % of a core | Host: nodes and reader, tunnel and kernel threads, hypervisor, idle, % |
|---|---|---|---|---|---|
| 12cab0e2, offers and pushes | 8 | 3.9, 14.1 | 0; 1, deferred | 4.8 | 35, 33, 15, 20 |
| 19566314, [stripes](stripes.md) | 8 | **3.3, 7.6** | 0; 0 | 3.6 | 26, 26, 7, 42 |
| 12cab0e2 | 16 | 22.7, 79 | 544; 3,593 | 2.8, at 111 tips/s | 41, 37, 18, 8 |
| 19566314 with [the hosts' share](saturated-hosts.md) and 8 stripes | 16 | 16.9, 49 | 503; 12 | 2.6, at 124 tips/s | 39, 36, 14, 13 |
| The same with 4 stripes, and uplinks of 200 Mbit/s instead of 20 to 50 | 16 | 11.2, 38 | 0; 5 | 2.5, at 151 tips/s | 37, 34, 11, 19 |

32,000 nodes need 16 per core on the largest cluster that is available. Tips that are still pending at the end fail the check of P5, so all three runs at that density failed it.

- **The tunnel costs as much as the nodes.** The idle and loaded phases of one run give about 110 µs per received packet and 8 µs per kB. At 8 per core, a node receives about 250 packets a second, of which 68 are cells and 82 are frames.
- **Bursts lose cells before the mean does.** All nodes of a host handle a round's gossip at the same moment. At 16 per core, that is about 0.6 s of both cores in each round, by calculation, and a longer stride only makes the bursts longer.
  Hop success was 0.89 to 0.95 in the last row, although the slots were 0.2 to 0.3 s longer and the hosts were a fifth idle.
- **The last desks are on the slowest hosts.** In the second row, three of 64 hosts had the last desk of 45% of the tips. The hypervisor took 47 to 50% of their cores, against 7% on average.

## Internet paths and lost hosts

**Question, written before the runs.** All runs above had jumbo packets and round trips of 3 ms. Do the trees and stripes also work between machines with an MTU of 1,500, round trips of 80 ms and loss,
where a cell is four packets, and what does a node cost there? Does a host's loss cost only retries? A few hundred nodes suffice to find a fault of the wire protocol.

**Answer.** They work. One run at 22f1b590 had 512 nodes at 4 per core, 150 tips a second, round trips of 80 ms and 0.5% loss each way. Three of the 64 hosts lost their nodes after 20 s.
It took 3.6 s at the median and 8.3 s at p99, and lost and refused nothing.

- 2.7% of the tips needed a retry before the loss, 12% in the 6 s around it, and 4.4% afterwards.
- **A node received about 1,000 packets a second** with the lost nodes counted, and half of them were fragments and parity of cells. It took 4.8% of a core, and the tunnel 7.6% more. So such a host carries about 4 nodes per core.
- One host, from which the hypervisor took 48% of its cores, had the last desk of 46% of the tips.

## After the cuts of packets and wake-ups

**Question, written before the runs.** With fewer frames, a cheaper loop and the controller of the hosts' load, do 16 nodes per core carry 200 tips a second within 8 s, and do 25 per core refuse instead of collapsing?
32,000 nodes need hosts with 8 cores, so a small network of such hosts comes first.

Each row is one run on 32 hosts with 8 cores, and no row lost, repeated or changed a tip. Among 4,096 desks, 0.8% of the first attempts are skipped on purpose, so the p99 is nearly always a retry.

| Build and parameters | Nodes per core | p50, p90, p99 to 99%, s | Retried | Refused; pending 40 s after the load | Node: % of a core, packets a second | Hosts idle |
|---|---|---|---|---|---|---|
| 62ec7517 | 16 | 3.8, 4.9, 9.2 | 4.6% | 0; 1 | 3.2, 123 | 28% |
| The same with `slot_ms = 180` and 16 stripes | 16 | 3.9, 4.4, 9.0 | 1.2% | 0; 0 | 2.9, 109 | 33% |
| 62ec7517 | 25 | 14.9, 26, 49 | Not counted | 4%; 151 | 2.4 at 140 tips/s, 130 | 16% |
| cf28e9cd, on a second set of hosts | 16 | 4.4, 5.1, 11.7 | 3.4% | 0; 0 | 3.0, 123 | 30% |
| cf28e9cd | 25 | 18.2, 27, 51 | Not counted | 33%; 89 | 2.2 at 119 tips/s, 115 | 15% |
| 2f142a90, on a third set, with a drain of 15 s | 16 | 4.1, 5.0, 10.0 | 2.4% | 0; 0 | 2.8, 120 | 35% |
| The same with 16 stripes | 16 | 4.1, 4.7, 9.7 | 1.9% | 0; 0 | 2.9, 107 | 31% |
| The same with `slot_ms = 180` too | 16 | 5.7, 8.1, 12.7 | 2.5% | 0; 27 | 2.8, 110 | 34% |

The first controller extended the slots by only 20 to 70 ms and left out 7% of the relays, where 80 ms and no exclusion did better. At 25 per core it oscillated with a period of 20 s, and 139 desks took the overload for their own outage and deferred their tips.

**Question, written before the next runs.** With the controller's second version, the default parameters retried 3.4% on other, slower hosts. On the same hosts, is it the fixed slot or the fewer stripes that avoids retries?
And does the best setting hold among 32,000 nodes, where the monitor, the roster and gossip are larger?

**Answer: neither.** I had taken the second row for the effect of its parameters, but the same ones were the worst on the third set of hosts. The hypervisor took 31% of one host in that run, which had the last desk of nearly every tip and broke P1 for two deliveries.
**The slowest hosts decide,** and they change between runs, so single runs cannot rank these settings. The bitmap has room for 7% of slow relays beside the droppers and the offline ones, and it was full in all runs but the second.

At 25 per core, the second controller refused from 5 to 10 s on and did not oscillate. One slow host with 3% of the nodes still fell 12 to 30 s behind. It broke P1 for a desk that had returned, and its desks deferred 89 tips after stalled writes.

## 32,000 nodes

One run at cc243d3c had 250 hosts with 8 cores, 16 stripes, 60 s of load and a drain of 35 s. Sixteen hosts lost their 2,048 nodes after 46 s. **It collapsed before that, and failed the checks of P1 and P5.**
No tip was lost, repeated or changed in 141 million deliveries. 39% of the tips were refused, and 1,003 were still pending at the end. 13,272 deliveries to desks that had returned were late, and 9 such desks had not caught up.

| Seconds since the submission, of the stored tips whose senders kept running | Limit | Typical tip | 90% of the tips |
|---|---|---|---|
| Stored, with the receipt | 0.003 | 0.02 | 0.47 |
| Through the tree, at its first desk | 0.025 | 18.5 | 75 |
| At half of the desks | 0.04 | 19.6 | 77 |
| At 90% of the desks | 0.04 | 20.5 | 78 |
| **At 99% of the desks** | **0.045** | **24.9** | Unfinished |
| At the last desk | 0.045 | Unfinished | Unfinished |
| Accepted | 0.06 | 25.4 | Unfinished |

| The 5 s until | 5 s | 10 s | 15 s | 20 s | 25 s | 30 s | 35 s | 40 s |
|---|---|---|---|---|---|---|---|---|
| Tips that a node delivered per second | 84 | 121 | 131 | 57 | 7 | 9 | 38 | 133 |
| Its cells per second: accepted; late | 40; 2.6 | 40; 3.0 | 29; 4.1 | 7; 9.1 | 9; 4.8 | 10; 1.1 | 13; 0.4 | 22; 0.6 |
| Its requests that timed out, per second | 1.2 | 1.0 | 3.1 | 7.5 | 0.3 | 0.1 | 0.1 | 0.5 |
| Its new probes per second | 6 | 7 | 33 | 91 | 38 | 20 | 9 | 7 |
| Its datagrams per second | 50 | 55 | 103 | 331 | 220 | 98 | 46 | 41 |
| Desks without a majority, of 22,000 | 4 | 68 | 149 | 10,121 | 12,073 | 2,467 | 197 | 102 |
| Cores, %: user space | 22 | 30 | 34 | 42 | 34 | 25 | 24 | 26 |
| Kernel | 25 | 35 | 33 | 39 | 35 | 32 | 33 | 35 |
| Awaiting a disk | 3 | 4 | 3 | 2 | 2 | 3 | 6 | 6 |
| Taken by the hypervisor | 10 | 10 | 9 | 8 | 8 | 9 | 9 | 9 |
| Idle | 40 | 22 | 20 | 9 | 21 | 32 | 28 | 24 |

**The last desks** were on the slowest hosts. The hypervisor took 58% of the host that was last for 37% of the tips, and over 24% of every tenth host.

**What stands in the way**

1. **Packets were late from the first seconds, while the hosts had idle time.** 6% of the cells were late at once, against 0.1 to 1.2% among 4,096 nodes, and requests timed out over 50 times as often.
   The tunnels took 27% of the cores instead of 21%, for half of the bytes. Queues in them or in the network between the hosts are the probable cause, but I did not measure those. The load needs 1 Gbit/s each way at every host.
2. **The busy share does not see such queues,** so nodes admitted about nine tenths of the tips for 20 s, while the network delivered two thirds of those.
3. **[Proofs of a majority](bugs/proofs-deepen-congestion.md) then multiplied the datagrams by six,** which turned the backlog into an outage.

**Wrong guess.** I expected 32,000 nodes to behave like 4,096 at the same density, since a node has fewer cells among more desks.
