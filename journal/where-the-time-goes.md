# Where the time goes

**Question.** At 200 tips a second, what does a tip wait for, how far is that from the hardware's limit, and why are the slowest tips last?

**Answer.** Machines mostly wait, and they wait for the timetable of the [windows](channel-windows.md). The tail is tips whose window failed and one desk that sends more than a desk can carry.
At 50,000 nodes, the hosts that were available are overloaded and the network collapses, so 16,000 is the largest size that worked.

## Method

Both sizes ran once at commit 3a421ae9, on 250 virtual machines with 8 AMD EPYC cores, and one more for the monitor. No larger cluster was available. Round trips were 2 ms and the MTU 60,000.
Traffic crosses tunnels that use the hosts' cores, and the hosts' speeds differ. The scenarios are `scenarios/hosts/scale-peak.toml` and `scale-full.toml`: tips of 4,096 bytes, while 20% of the desks drop everything and 10% are offline.

The table covers the tips of the first 45 s whose senders kept running, from `treecast-lab check --milestones`. The hosts' figures are the means from 5 to 45 s, from `/proc/stat`, `/proc/net/dev`, `/proc/diskstats` and each thread's `schedstat`.
The load is steady, so they stand for the time up to 90% too. "Unfinished" means that the run ended first, after 95 s or more at 16,000 nodes and 60 s or more at 50,000.

## The table

Times are in seconds since the submission.

| | Limit | 16,000 nodes: typical tip | 90% of the tips | Slowest 1% | Last tip | 50,000 nodes |
|---|---|---|---|---|---|---|
| Stored, with the receipt | 0.003 | 0.41 | 0.76 | 1.8 | 6.4 | 0.69 typical, 9.9 for the slowest 1% |
| Through the tree, at its first desk | 0.025 | 7.2 | 16.7 | 27.0 | 107; 7 of 8,968 unfinished | **7,890 of 8,706 unfinished** |
| At half of the desks | 0.04 | 7.6 | 17.1 | 27.3 | 107 | 1.0 later, for the typical finished tip |
| At 90% of the desks | 0.04 | 7.8 | 17.3 | 27.5 | 108 | 3.1 later |
| **At 99% of the desks** | **0.045** | **8.7** | **18.1** | **28.5** | **108** | 11.3 later |
| At the last desk | 0.045 | 13.2 | 21.1 | 33.3 | 108 | Unfinished for 548 of 816 |
| The long tail, from 90% to the last desk | | 5.1 | 6.7 | 8.2 | 9.1 | |
| Accepted | 0.06 | 11.2 | 20.5 | 31.4 | 23 unfinished | 7,908 unfinished |
| **A host's cores** | | | | | | |
| Computing, in user space | 4% or 13% in all | 17% | | | | 29% |
| In the kernel, for sockets, files and scheduling | | 27% | | | | 35% |
| Idle while a disk write is pending | | 3% | | | | 3% |
| Taken by the hypervisor | | 21% | | | | 13% |
| Idle, awaiting timers and packets | | 32% | | | | 20% |
| Of the first two, the tunnel that sends and receives | | 7% | | | | 9% |
| Traffic of a host, each way | 300 or 940 Mbit/s | 420 Mbit/s | | | | 190 Mbit/s |
| **An honest node** | | | | | | |
| On a core | 0.7% | 4.1% | | | | 1.9% |
| Its threads' wait for a core, per second | 0 | 0.32 s | | | | 0.99 s |
| Cells that arrived late, and that missed their slot before leaving | 0 | 2.6% and 0.9% | | | | 22% and 11% |

**The limit** is calculated. A tip takes 11 hops of the tree and about 14 doublings of gossip. Each takes 1 ms on the path, or that long to send 4.6 KB at 35 Mbit/s, and a hop of the tree takes both.
Two syncs and the cryptography add about 3 ms, and acceptance needs about six more round trips with syncs. The CPU's limit is the [floor of 35 µs](earlier-costs.md#cost-at-the-peak-rate) per delivery, and the traffic's is one copy per reader.
Where two limits stand, they are for the two sizes. On Internet paths with round trips of 95 ms, the same 16 or so hops would take 0.8 s.

So the typical tip takes about 190 times the limit of this hardware, and 11 times that of real paths.

## What the typical tip waits for

| Of 7.8 s to 90% of the desks | Time | Kind |
|---|---|---|
| Probes that [confirm the time](bugs/stale-hour-after-freeze.md), and the outbox's sync | 0.4 s | Waiting for replies |
| The next round | 0.3 s | Waiting for the timetable |
| The seven further rounds of its window | 3.9 s | Waiting for the timetable |
| The slots of 11 layers | 2.6 s | Waiting for the timetable |
| Gossip, with [polling](../docs/architecture.md#polling) and the log's sync | 0.6 s | Mostly waiting for polls |

The first and last rows are measured. The three between them are calculated from the parameters, and their sum equals the measured 6.8 s. Faster machines or code would gain under 1 s.

## Why the last were last

- **A failed window costs 9.5 s,** and 11.6% of the tips had at least one. So the release times have peaks at 7, 17 and 26 s. The 1.7% with two failures set the p99. Hop success was 0.95 to 0.97 under load, against 0.996 before it.
- **Slow machines made cells late.** The hypervisor took 42% of the cores from the slowest fifth of the hosts. Those lost 6.9% of their cells as late and sent 4.2% too late, against 1.5 to 1.9% and up to 0.5% elsewhere.
  The sender's own host mattered little: 13.6% of the tips from that fifth needed a retry, against 9.4 to 11.6%.
- **One desk had more work than a desk can do.** It submitted 1.2 tips a second, on one of the slowest hosts. It has 43 of the slowest 90 tips, and all but one of those that were unfinished.
- **The last desks of a tip** were not identified one by one. That slowest fifth of the hosts had 80% of gossip's request timeouts, so they are the likely ones. Desks that have just returned also count.
- **A fault.** After 2,048 more desks had stopped, the faulty share exceeded `fault_bound`, droppers had a tenth of the pools, and half of the tips needed a retry. The p99 of the tips from 45 s on was 65 s.

## The hard case: 200 nodes per host

Before the load, these hosts were already 65% busy or taken by the hypervisor. The first waves of gossip then made cells late, and hop success fell from 0.97 to about 0.6 within 25 s. A path of 11 hops then almost never works.
Only 9% of the tips got through, and hop success had not recovered 50 s after the load. Nothing accepted was lost or repeated, but nodes refused only 3%, and 3,082 deliveries to returning desks were late.

The hosts were still a fifth idle. So what fails first is the 110 ms of `guard_ms` against bursts of work, not the mean of the CPU time. Real desks do not share their cores in this way, but a congested path has the same effect.
That is [an open bug](bugs/late-cells-stall-trees.md).

## What stands in the way

The typical tip's 6.8 s of timetable exceed the target of 5 s by themselves. Single tips travel in windows because [an attacker named 13 to 57% of linked series without them](bugs/fake-load-links-single-tips.md).
A gain must therefore come from how the nodes coordinate: fewer rounds per window, shorter slots, or a retry that does not await the whole of the failed window. Each of those changes what colluders learn or how many cells are late.
For the p99, a window must also fail for under 1% of the tips, which needs a hop success of about 0.99. None of that has been tried here.

## 5,000 nodes over slow paths, before the windows

`scenarios/hosts/scale-faults.toml` ran on 250 hosts with 4 cores, or 6 for those with a directory. Paths had round
trips of 80 ms, 0.5% loss and an MTU of 1,500. The checker found no violation.

| Phase | p50 | p99 | Acceptance: p50 | Refused |
|---|---|---|---|---|
| No further fault, the first 45 s | 4.3 s | 10.4 s | 7.4 s | 0 |
| The next 45 s | 4.6 s | 11.1 s | 7.4 s | 0.01% |
| The leading directory's host loses power for 15 s | 4.6 s | 18.4 s | 7.7 s | 0.08% |
| A tenth of the hosts are lost, which exceeds `fault_bound` | 8.2 s | 50.0 s | 11.2 s | 0 |
| Another tenth is cut off for 25 s | 17.7 s | 47.5 s | 20.6 s | 8.8% |
