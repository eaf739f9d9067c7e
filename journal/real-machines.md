# One-round trees on real machines

**Question, written before the runs.** One machine cannot hold 1,000 nodes at the peak, and the simulator has no CPU time. So do the new trees, and then the new gossip, work when
every node has its share of a core and packets cross a network? How many nodes fit on a core, what does a tip wait for, which desks are last, and which part of a node grows with the network?
A small network first checks the method. The largest run of this series only has to show the bottleneck.

## Method

The hosts are virtual machines with AMD EPYC cores, round trips of 2 to 3 ms and an MTU of 60,000. Their traffic crosses tunnels that use their own cores, and their speeds differ. The monitor has a host of its own.
The scenario is `scenarios/hosts/scale-steady.toml`: 45 s of 200 tips a second with 4,096 bytes, while 20% of the desks drop everything and 10% are offline. Each row is one run, and every delivery was compared byte for byte.
The hosts' figures are means from 5 to 40 s, from `/proc`. From the second build on, the nodes had a lower priority than the tunnel, as they would beside a network card's driver. That change was not measured by itself.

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
