# How many nodes a real host carries

**Question.** What do 180 nodes cost an 8-core host, packets and disk included? One machine cannot answer that: on loopback, TCP has no limit on its segments and no tunnel takes CPU time.
The answer sizes the larger runs. Five hosts are the fewest that hold 1,000 members at that density, below which a network has other parameters.

**Method.** 1,000 members on five virtual machines with 8 EPYC cores, at commit 783b3aff. 20% dropped and 10% were offline, and uniform senders submitted single tips of 4,096 bytes, 20 s at each rate.
The hosts' interfaces had an MTU of 60,000 and no segmentation offload, and their tunnels used the hosts' cores. Each half of the table is one run, and the host's figures are from one of the five.

| Tips/s | Segments of 1,220 bytes: p99 to 99% | Nodes' cores | Tunnel's cores | Packets received per second | Without that limit: p99 | Nodes' cores | Tunnel's cores | Packets |
|---|---|---|---|---|---|---|---|---|
| 0 | | 1.6 | 0.4 | 25,000 | | 1.5 | 0.4 | 24,000 |
| 25 | 4.8 s | 3.6 | 0.6 | 54,000 | 4.7 s | 3.6 | 0.6 | 42,000 |
| 50 | 7.6 s | 3.7 | 0.7 | 69,000 | 4.9 s | 3.2 | 0.6 | 43,000 |
| 100 | 34 s | 4.5 | 0.9 | 86,000 | 12.9 s | 3.6 | 0.7 | 46,000 |
| 150 | 40 s | 4.3 | 1.0 | 100,000 | 12.3 s | 4.4 | 0.6 | 45,000 |

With the limit, the tunnel's one thread saturated at 100,000 packets a second and dropped up to 8,000. Six tips were still pending 30 s after the load, which the checker reports under P5. The other run had no violation.
Other processes and the kernel's threads took 0.5 to 1.3 cores, and the hypervisor up to 1.9.

**Most of a loaded node's cost is fixed.** It is 0.85% of a core when idle, about 1.9% at 25/s and 2.4% at 150/s, because frames, checkpoints, polls and syncs come per round and not per tip.

**Decision.** The limit protects against routers that drop large packets silently, so it no longer applies within the subnet of an interface with jumbo frames. Paths across the Internet keep it, and gain nothing.
Probing each path would save them 16% of the packets, but cost a timeout per link behind such a router, and was not built.

## The full rate over real paths

**Question.** Do 2,000 nodes carry 200 tips/s with a p99 of 6 s over paths with 80 ms, loss and an MTU of 1,500, and what do a power cut, lost hosts and a partition cost? One machine carries half as many nodes,
and has neither real delays nor a power cut. By the packet rates above, a host takes 50 members, so the run needs 40.

**The first run gave no verdict,** because I released the hosts before I had seen that their records were too large to copy at once. Its faults also came 29 s late. Only one host's samples remain:
with 5 cores and 45 nodes it received 300 Mbit/s in 40,000 packets a second, and dropped none. Its nodes took 1.7 cores, the tunnel 0.8, other work 1.0 and the hypervisor 0.9. The median host was 87% busy, so the next run needs more cores.

**The second run kept P1, P2 and P5, and missed the 6 s by far.** The p99s of its four phases were 22, 28, 58 and 49 s. Two causes add up:

- **The network is too small for that rate.** A desk sends 13 tips in 2 minutes, which exceeds its [shared tree limit](bugs/fake-load-links-single-tips.md). The simulator gives 3.8 s and 9.2 s for the first phase with the same round trip and loss.
- **Cells were late.** Hop success was 1.0 before the load, and 0.94 to 0.99 from 10 s on. Four hosts dropped 0.1, 0.3, 1.3 and 4.4% of their cells as late, although the one that I sampled was a third idle.
  The likely cause is that a host's cells queue behind the gossip of its 36 readers in one tunnel, which was not measured. Lower success raises the bursts, and those spend the tree limit sooner.

With a tenth of the hosts lost, more relays were faulty than a bitmap may leave out. Droppers then had 5% of the pools, and 15% during the partition.
A run that can meet 6 s probably needs 6,000 members or more, and fewer readers per tunnel.

## Why cells are late

**Question.** Are cells late because they queue in a host's tunnel or because its nodes wait for a core, and at how many members per host does that stop at 200 tips/s? Loopback has no such queue.
1,000 members are the fewest with the default tree. They run on 27 hosts of different sizes, with 25 or 50 members each, so that one run compares five densities.
A side process on each host measures its own wake-up delay, and the one-way delays to and from an idle host. A second run on 9 hosts does the same without delay and with an MTU of 60,000.

Both runs had 200 tips/s for 30 s at commit 9925a08c, and no violation. Delays are the p99 above the minimum.

| MTU | Cores | Members | Hosts | CPU in use | Taken by the hypervisor | Wake-up delay | Added one-way delay | Cells that missed their slot before leaving |
|---|---|---|---|---|---|---|---|---|
| 1,500 | 6 | 25 | 4 | 46 to 59% | 6 to 21% | 2 to 3 ms | 4 to 8 ms | 0 |
| 1,500 | 4 | 25 | 7 | 58 to 79% | 0 to 27% | 4 to 14 ms | 4 to 26 ms | 0 |
| 1,500 | 3 | 25 | 3 | 77 to 91% | 4 to 12% | 14 to 38 ms | 10 to 23 ms | 0 to 4% |
| 1,500 | 8 | 50 | 10 | 46 to 73% | 2 to 25% | 1 to 7 ms | 6 to 33 ms | 0 |
| 1,500 | 6 | 50 | 3 | 58 to 73% | 1 to 17% | 3 to 12 ms | 6 to 18 ms | 0 |
| 60,000 | 8 | 100 | 5 | 47 to 80% | 1 to 27% | 10 to 26 ms | 2 to 39 ms | 0 to 0.4% |
| 60,000 | 8 | 125 | 4 | 58 to 92% | 1 to 18% | 16 to 41 ms | 4 to 38 ms | 0 to 10% |

**My guess about the tunnel was mostly wrong.** It adds under 40 ms, and a host loses cells once it is about 90% busy. Hop success was 0.996 in the first run, and 0.975 in the second, where one host was that busy.
So a host carries about 100 members at 200/s. 50,000 members would be 200 on each of the 250 hosts that are available, and 180 missed 10 s at 100/s above, so that run is not made.

The runs also showed that a receipt took 0.45 s, against 0.02 s in the simulator. That was a [wait for probes](bugs/stale-hour-after-freeze.md), which is now removed.

## The full rate in a network that is large enough

**Question.** Does a network whose desks stay within their tree limits reach a p99 of 6 s over those paths, and do the directories keep up? One machine runs 1,000 processes.
A Poisson model in which 4% of the trees fail gives these shares of tips that need a retry or a window, in the steady state at 200/s from uniform senders.

| Members | 2,000 | 4,000 | 6,000 | 8,000 | 10,000 | 20,000 |
|---|---|---|---|---|---|---|
| Slow tips | 34% | 6.6% | 1.8% | 1.0% | 0.4% | 0.1% |

So 8,000 members are the fewest that can meet the target, and they need 160 hosts.

**That run was far worse than the one with 2,000, and broke P1 and P5.** It had commit 67c5a0ff. The p50 was 23 s and the p99 119 s, 75 tips stayed pending, and 17 returning nodes had not caught up. The median host was only 58% busy, but 10% of all cells were late,
and hop success stayed between 0.7 and 0.9 under load. Single datagrams to an idle host gained only 5 to 40 ms at the median. The density test had 27 hosts, and so again overestimated a large run.

**Question.** Is that collapse the protocol's, or that of tunnels which carry 43,000 packets a second to 160 other hosts? If it is the tunnels', it ends with 20 members per host.
250 hosts with 4 cores then hold 5,000 members. The side process now sends six datagrams at once, as a cell has, to a loaded host.

**The collapse ended.** That run had no violation, and hop success stayed at 0.99 until hosts were lost. A tunnel takes 0.75 of a core for only 20,000 packets a second when it has 250 peers,
so the earlier run's were probably saturated. The few hosts that lost a third of their time to the hypervisor delayed a burst by 100 to 230 ms at p99, and up to a fifth of their cells were late.
The p99 of 10 to 11 s is that of a retry or a window, which desks near their tree limit need.

## The largest network at the full rate

**Question.** Does the p99 fall to the simulator's once there are enough desks for their tree limits, and do the directories and the monitor carry that many members?
With an MTU of 60,000, 64 members stay below the 20,000 packets a second that a tunnel carried. The 250 hosts with 8 cores that are available thus hold 16,000.

**It did not reach 5 s.** The median host was half idle and the median latency was the simulator's, but the p99 was 9.65 s. The likely cause is the tree limit of the busiest Zipf senders, which was not decomposed.
After the loss, about 38% of the members were faulty, droppers had 6% of the pools, and hop success stayed at 0.95. Ten tips were then still pending 60 s after the load, which the checker reports under P5.
