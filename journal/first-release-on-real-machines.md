# The first release on real machines

These measurements were in the manual until the checkpoints replaced that protocol. It had two root copies, rounds of 1.4 s and no thinning of cover.

20,000 nodes carried the full 200 broadcasts/s of 4,096 bytes. 50,000 nodes on the same hosts carried 25 and 40 a second
and the loss of 2,000 members, but with a p99 above 30 s. No run broke a promise.

## Hardware and method

The hosts were virtual machines with 8 AMD EPYC cores, 32 GiB and one virtual disk each, at MTU 60,000 with BBR and round
trips of 2 to 4 ms. Their traffic crosses tunnels that use their own cores, and their speeds differ by up to a factor of 2.
Each node is a process, and the directory has a further host. Every payload of every honest node was compared byte for byte.

20% of the members drop everything unless stated, and 10% are offline, with churn. The load starts after a warm-up in
which the monitor excludes the droppers. Each column or row is one run, at commit b7d601f with its default
parameters unless stated.

```sh
# on each host, as in fault-testing.md
treecast-lab run scenarios/hosts/scale-peak.toml --hosts "$hosts" --host-index "$index" --start "$start" \
	--directory-host --observed-share 0.1 --data-dir run --record-dir records
# with the records of all hosts below one directory
treecast-lab check scenarios/hosts/scale-peak.toml records --report report.json --timeline timeline.csv
```

Fault testing explains the flags. To run scenarios back to back, give each its own directories and a
`--start` about 12 s after the previous one's drain limit. The records and colluders' logs of a run below have up to
2.2 GB, and `check` takes 20 to 45 s for them on 8 cores.

## Results

| | 20,000 at peak | 50,000 | 50,000, longer slots |
|---|---|---|---|
| Scenario in `scenarios/hosts` | `scale-peak` | `scale-host-loss` | The same with `rate = 40`, `slot_ms = 700`, `guard_ms = 400` and `drain_limit_s = 45` |
| Hosts, and running nodes on each | 250, 72 | 250, 180 | 250, 180 |
| Submissions of 4,096 bytes, from Zipf senders | 200/s for 40 s | 25/s for 50 s | 40/s for 50 s |
| Members lost at 25 s | None | 2,000 | 2,000 |
| Accepted / busy / pending at a stopped sender | 7,672 / 59 / 37 | 1,178 / 8 / 25 | 1,925 / 46 / 49 |
| Deliveries checked | 109 million | 41 million | 67 million |
| Lost, late, missed, duplicated, corrupt or reordered | 0 | 0 | 0 |
| Submit to 99%: p50 / p99 / max | 5.8 / 13.7 / 31 s | 8.0 / **38.6** / 51 s | 12.3 / **49.4** / 67 s |
| Named (upper end of the 95% interval; broadcasts observed) | 0 (0.6%; 809) | 0 (0.6%; 705) | 0 (0.9%; 502) |
| Busiest relay over the mean | 1.36 | 1.69 | 1.59 |
| Hop success: before the load, and lowest | 0.999, 0.97 | 0.996, 0.82 | 0.97, 0.81 |
| Droppers' largest share of the pools | 0 | 1.3% | 0.1% |
| Largest share of running honest relays left out | 0.2% | 7.3% | 4.1% |
| CPU in use under load: median and busiest host | 50%, 74% | 75%, 93% | 80%, 96% |

Every broadcast had reached 99% by the time it was accepted. The lost members were those of 10 hosts, which were cut off
within 2.5 s of the moment at which their processes were killed, so their neighbors saw silence. The last run's nodes started 19 s
late, which shortened its warm-up to 31 s.

## What limited the runs

**The hosts' CPU limited all three.** All nodes of a host build trees, forward batches and pull the same messages at the same
instants. A host that is three quarters busy on average then misses slots: at 50,000 nodes, about 13% of the cells arrived late.
The busiest fifth of the hosts dropped four times as many as the least busy fifth. Lost attempts are repeated, which is the tail of the
latency, and hop success was down to 0.86 before the 2,000 were lost. It returned to 0.99 when the load ended.

Without any broadcast, 180 nodes and their tunnels already take half of a host. **200/s at 50,000 nodes was out of reach:**
at the 72 nodes per host that carried it, it needs 625 hosts, or 5,000 cores, and 2,048 were available. Each host would
receive 570 Mbit/s. No rate below 25/s was tried at 50,000, so the rate at which p99 stays within 30 s is unknown.

At 20,000 nodes 1.5% of the cells were late, and the busiest Zipf sender submits more than its one tree per round. So p99
is above the 8 s that a settled pool allows. These runs precede the changes that made late cells rare on 1,000 nodes.

## Cost per node

The smaller networks ran the same scenarios with as many nodes per host, on 30 hosts. The 2,400 had uniform senders, and
the 6,000 lost one host, by a kill alone.

| Members | Rate | CPU, of one core | CPU per delivery | Ingress | Ingress, upload per payload byte | Largest PSS: node, directory | Submit to 99%: p50 / p99 |
|---|---|---|---|---|---|---|---|
| 2,400 | 200/s | 3.2% | 166 µs | 7.7 Mbit/s | 1.20, 1.50 | 25, 46 MiB | 5.5 / 10.0 s |
| 20,000 | 200/s | 2.9% | 151 µs | 7.5 Mbit/s | 1.20, 1.48 | 27, 56 MiB | Above |
| 6,000 | 25/s | 1.6% | 688 µs | 1.8 Mbit/s | 2.30, 2.58 | 21, 44 MiB | 5.5 / 12.0 s |
| 50,000 | 25/s | 1.8% | 850 µs | 1.4 Mbit/s | 2.02, 2.33 | 29, 96 MiB | Above |

CPU and bytes are flat. The last row understates both somewhat, because late cells were not forwarded; before the load, a
host received the same 150 to 160 Mbit/s at either size. Memory grows by about 8 MiB up to 50,000 members, which is the size of the
mapped roster and the cache of datagram keys. The report's `pss_max_mib` is the directory's; `--timeline` has each host's.

**The directory's cost is not flat.** At 50,000 members it received 40,000 datagrams a second (now fewer), and its socket dropped up to
3.5% of them while it ordered probes at the highest rate. It signs tokens on four further cores for minutes after a start.
Give it a host with 8 cores.

## The monitor under attack

2,000 members on 30 hosts, with round trips of 80 ms and 0.5% loss.

| Scenario | Result |
|---|---|
| `scale-turn`: at 200/s, all colluders begin to drop | Their share of the pools fell from 22% to 12% after 10 s, 1% after 15 s and 0 after 20 s. At most 0.2% of the honest relays were left out. Nothing was lost or late; 2.3% of 9,798 submissions were refused as busy. Submit to 99%: p50 6.3 s, p99 25.5 s. Named: 0.1% (at most 0.4%) of 1,865 |
| The same with `--peers 1000` on 20 hosts, at MTU 1,500, round trips of about 95 ms and commit 7ed77a5 | Their share was 6% after 10 s and 0.1% after 15 s. Up to 3.4% of the honest relays were left out. Nothing was lost or late, but **23% of 9,790 submissions were refused as busy, and submit to 99% had a p99 of 32.8 s** (p50 13.7 s). Each desk has twice the load here, and hop success stayed between 0.85 and 0.95 until the load ended, with 2% of the cells late. Colluders kept no log |
| `scale-channels`: channels of 32 against `selective` colluders | The colluders kept 16 to 20% of the pools, and up to 1.9% of the honest relays were left out. 11% of 14,108 submissions were refused as busy. Submit to 99%: p50 8.1 s, p99 15.4 s |

Excluded droppers see few cells, so the named shares under Results say little about anonymity. No run on real machines
has used the estimators that count root copies.

On one 32-core machine, with 1,000 processes over loopback at commit 54b8844:

| `treecast-lab run` | Result |
|---|---|
| `channels.toml --peers 1000 --behavior drop-ends`, with `rate = 400` and `max_channel_length = 32` | Submit to 99%: p50 12.8 s, p99 31.0 s |
| `turn.toml --peers 1000`, which keeps the busiest desk's load of 50,000 members | Nothing lost or late, and 4.0% of 705 submissions busy. Submit to 99%: p50 6.6 s, p99 25.0 s. Named: 0.1% (at most 0.8%) |

## Latency with a settled pool

**With the mean load per desk of 50,000 members, submit to 99% has a p99 of 6.3 to 6.4 s on 1,000 processes.** With busier
desks it can exceed 8 s, as in the simulator, because a desk sends one tree per round and its further broadcasts wait.

These runs had round trips of 95 ms, 5 ms of jitter and 0.5% loss, and 90 to 113 running nodes per host. Colluders kept no log (`--observed-share 0`).
Each list is `--seed` 1, 2 and 3. The first row is at commit f0e22b7, and the last three at b158deb. No run broke a promise, or refused over 0.4% as busy.

| Scenario in `scenarios/hosts` | Submissions per second: all, busiest desk | Accepted per run | p50 | p99 | Simulated p99 | Over 8 s: waited, repeated |
|---|---|---|---|---|---|---|
| `scale-desk-load` | 4, 0.08 | 410 | 5.5 s | **6.38, 6.34, 6.30 s** | | 0, 0.5% |
| The same at commit 7ed77a5 and MTU 1,500, with 47 running nodes per host; seeds 1 and 2 | 4, 0.08 | 420 | 5.6 s | **6.39, 6.34 s** | | Not decomposed; the slowest took 14.1 s |
| `scale-latency --peers 1000` | 27, 0.5 | 1,620 | 5.6 s | **12.21**, 7.21, 7.42 s | 10.95, 7.30, 7.58 s | 0.7%, 0.3% |
| `scale-latency --peers 3000` | 48, 0.6 | 2,870 | 5.7 s | **8.05**, 7.55, **8.06 s** | 7.96, 7.57, 7.47 s | 0.6%, 0.3% |
| The same with 200/s from uniform senders for 30 s, one run | 200, 0.1 | 5,924 | 6.3 s | **11.78 s** | | 7.9%, 0.8% |

- `scale-desk-load` keeps the mean desk's load of `peak.toml`. Its busiest desk has a seventh of the load that it has there, and gossip carries little.
- `scale-latency` keeps the busiest desk's load, 70 to 90% of its trees. That desk has 2% of the broadcasts among 1,000 members, 1.3% among 3,000 and
  0.3% among 50,000, so in the small networks its queue sets the p99. The simulated column is `sim scenarios/peak.toml` with the same flags.
- A repeated broadcast takes about 8 s more. Most lost cells went to relays that had stopped and were not yet in the bitmap. Fewer than 1 in 10,000 were late.
- At 200/s the hosts' tunnels dropped 0.3% of all packets in bursts. Hop success fell to 0.98, and the second attempt of each burst halved every
  desk's capacity. **No run at 200/s on real processes had a p99 under 8 s with those defaults.**

The journal has the decomposition.

## Faults on 20 hosts

**The figures of this section were measured on the first release's protocol, and have not been repeated.** Its defaults, in particular
its tree and its rounds of 1.4 s, differ from the present ones.

The hosts were 20 virtual machines with 4 AMD EPYC cores and 16 GiB each, with BBR. The MTU was 60,000, and 1,500 only in `lossy`. Their traffic crosses
tunnels that use their own cores, and their speeds differ by up to a factor of 2. The median host was 50 to 90% busy under load, and up to 97% in `flood`.
Each ran 50 of 1,000 nodes, with `--observed-share 0`, so these runs do not measure P4. Unless stated, 20% of the nodes dropped everything, the parameters were
the defaults, and the load was 75 submissions/s of 4,096 bytes from Zipf senders, 30% of them in channels of 8. **That is half of the `rate` in the
scenario files,** which are sized for 8 cores. `overload` and `flood` ran unchanged.

Each row is one run, at commit 8d88d7b unless stated, and so without checkpoints. No run lost, duplicated, corrupted or reordered an accepted broadcast, made one late, or delivered a
refused one. None had a gap or a failed broadcast, and no peer that counted missed a delivery. **`flood` left broadcasts pending, which fails the check of P5.** Its fix ran on one machine only.
Latency is from submission to 99% of the peers, and includes the time that a broadcast was pending during a fault.

| Scenario and faults | Accepted / busy | Latency p50 / p99 | Violations |
|---|---|---|---|
| `partitions`: 15% cut off in both directions, with the directory, for 40 s; 15% in each direction for 20 s; three different sets of 45% for 15, 15 and 38 s, the second with the directory | 14,715 / 5,515 | 12 / 71 s | None |
| `crashes`: the sender killed in 2.2% of submissions; torn, empty and restored disks; a 60 s pause; the directory killed for 25 s; two power losses, one on the directory's host; a full disk for 40 s; clocks stepped by +1 h and -2 h; a lost host; 50 stalled readers; slow and dial-only peers | 11,257 / 971 | 6.2 / 32 s | None |
| `restarts`: the sender killed within 2% of requests; all nodes killed, with torn logs; a power loss on all hosts | 7,050 / 1,352 | 10 / 57 s | None |
| `lossy`: 160 ms, 5% loss, 5% reordering, 2% duplication; 15% dial-only peers; one host at 5 Mbit/s per node | 6,471 / 1,233 | 9.4 / 35 s | None |
| `behaviors --behavior forge` | 3,309 / 201 | 6.0 / 21 s | None |
| `behaviors --behavior replay`, at commit 7ed77a5 with 8 cores, MTU 1,500 and 150/s | 6,050 / 877 | 6.6 / 23 s | None |
| `overload`: 250/s against a capacity of 50/s | 6,656 / 16,454 | 6.5 / 64 s | None |
| `flood`: 50/s, while one member injects 600/s against a capacity of 150/s; 11% restart while tokens are required, with old, empty or torn logs; a power loss on one host | 2,113 / 944 | 16 / 64 s | **13 broadcasts were still pending at 6 running senders 100 s after the load** (cause) |
| `soak --peers 16`: honest nodes on loopback and 4 cores of an oversubscribed machine, 200/s for 30 minutes | 357,354 / 1,832 | 2.8 / 12 s | None |

A node emitted one tree per 1.4 s, which the busiest senders of this small network exceeded, so some submissions were busy whatever
the fault. In `crashes`, 103 submissions were refused by the full disk, and 187 stayed pending on the lost host or on an erased disk, as did 56 in `flood`.
In `restarts`, 9 submissions to killed senders had no answer. The checker set no deadline for 6,742 broadcasts in `partitions` and 2,813 in
`restarts`, which were accepted near a time when the faults exceeded the bound. Cuts are dated by their order, and were complete within 0.3 s.

| Question | Measured |
|---|---|
| From acceptance to 99% | At most 2.3 s in `partitions`, those without a deadline included, and 6.5 s in `flood`. In the other runs every broadcast had reached 99% when it was accepted |
| From submission to acceptance | The median was 13 to 15 s, but 22 s in `restarts` and `flood`, and 26 s in `partitions` |
| Minorities of 15% | They accepted nothing that was submitted after the cut, and last accepted 2.2, 3.0 and 1.9 s after it; the limit is 5 s. Within 7 s they answered only busy, and within 14 s every node showed `no_majority` |
| Minorities of 45% | They accepted nothing that was submitted after the cut, and last accepted 3.2, 1.9 and 2.3 s after it. They answered pending for up to 22 s. From 5 s on, at least 94% of their nodes showed `majority_unproven` or `no_majority` in each sample that ended before the heal, and all showed `no_majority` within 38 s. The other side was beyond the fault bound, and accepted nothing from 5 s on either |
| After a heal | Every honest node delivered every accepted broadcast, with no operator action. The minorities had caught up within 14 s. The last pending broadcast was accepted about 70 s after the last heal |
| After a restart of all nodes | Delivery stayed at or below about half of its earlier rate for 20 s |
| Five times the capacity | In steps of 5 s from the onset, a node delivered 40, 295 and 165% of the capacity, and then 94 to 139%. The first step precedes the first release. The mean was 126% over the 90 s. Mean PSS rose from 18.5 to 19.9 MiB over the last 70 s, and peaked at 20.0; the largest was 27 MiB |
| One member floods | Nearly every node required tokens within 13 s. About 6 in 10 honest submissions were busy from 5 to 20 s after the onset, and 3 in 10 after that. Every restarted node caught up. After 160 s the fullest disk held 64 MiB, and mean PSS had risen from 20 to 23 MiB over the last 150 s |
| Memory | Under `forge`, mean PSS ended at 25.9 MiB and had risen by 0.8 MiB in the last 50 s; a longer run shows where it levels off. The largest on these hosts was 33 MiB, in `crashes` |
| Away for 5 minutes at 200/s | The node fetched about 60,000 messages within 45 s, beside the live traffic |
| Soak | Mean PSS, read once a minute, stayed between 30 and 35 MiB after the first minute, with no trend, and the largest was 45 MiB. Disk use reached 406 MiB at a limit of 400, which does not cover key files |

### The flood with a slow issuer

Commit 2e71256 differs from 8d88d7b only in how the directory serves token requests. `flood.toml` ran with both as 1,000 processes on one saturated 32-core machine,
with the directory on one core and a crash of 5% in place of the power loss.

| Commit, seed | Priority of `treecast-lab` | Pending at a running sender | Lost / late | Acceptance to 99%, at most |
|---|---|---|---|---|
| 8d88d7b, 1 | Normal | **13** | 0 / **1,611** | |
| 2e71256, 1 | Normal | 0 | **3 / 1,867** | |
| 2e71256, 1 | Nice -15 | 0 | 0 / 0 | 11 s |
| 2e71256, 2 | Nice -15 | 0 | 0 / 0 | 13 s |

A delivery is dated when `treecast-lab` reads it, so on a saturated host that process needs a higher priority than its nodes. In the second row, the 12 readers
that lacked broadcasts were still reading a backlog when the run ended.

## Memory under forging and replays

These figures were measured on the first release's protocol, and have not been repeated.

One run each of `treecast-lab run scenarios/hosts/memory.toml --observed-share 0`: 60 processes on loopback and 3 cores, at 150 broadcasts/s. The second adds
`--behavior replay --behavior-count 1` and `duration_s = 1800`, and its build wrote heap statistics. Neither run broke a promise.

| Behavior | Commit | Mean PSS of the honest nodes, MiB | Largest |
|---|---|---|---|
| `forge`, 19 orphans a second | e9e5dbf, with the collector setting of 6b071d7 | In minutes 1 to 7: 23.9, 27.1, 27.3, 27.5, 27.7, 27.6, 27.7 | 32.6 |
| `replay` | 8ccc1b8 | In steps of 5 minutes: 24.5, 26.3, 26.4, 27.2, 27.2, 27.3 | 35.4 |

Under `replay` the live heap was 9.6, 10.1, 10.2, 10.7, 10.4 and 10.5 MiB in those steps. Two structures still grew steadily, with honest traffic and not with replays.
The log's key filters take two bytes per message of the latest two hours, and up to 4 MiB for earlier ones. The workload also leaves its channels open, of which a node keeps at most 4,096.

## An independent check

A separate client and checker, which share no code with the lab and are not in this repository, used only the command line and the
HTTP API. They built networks of 40 processes with `operator` and `join`, one network namespace each, and recorded every request,
answer and delivery. The faults under load were:

- SIGKILL, SIGSTOP, SIGHUP and SIGTERM of single nodes, and the first three of all nodes; failing writes; a lost directory node.
- Erased and restored data directories, of senders with pending broadcasts and of up to all nodes.
- Partitions in both directions and in one; absences beyond a retention of 70 s; bursts that fill a desk's queue.

| Promise | What the record must show |
|---|---|
| P1 | Every online node delivers within 30 s of a 201. In the end every node has the broadcast, or a gap that covers it and has a cause |
| P2, P3 | No log has a duplicate, an altered payload, or a sequence that is out of order or skipped without a gap |
| P5 | A refused submission is never delivered. A stored one becomes final unless its disk is lost, and is delivered if a restored copy has it |
| The API | A repeated key is the same broadcast. A cursor resumes exactly, and gets 410 only if its entry is lost. A channel keeps its tag, limit and end |

The checker caught two deliberately broken builds, and the first release's reuse of sequence numbers after a restore. Four runs of 8 to 9 minutes
covered the small tree, the large tree with its quiet pace, roster updates between the two, and a build with the rules of 1,000 members and channels of 32.

| Submissions | Accepted | Of those, within the fault bound | Refused | Deliveries | Stops and pauses | Lost disks |
|---|---|---|---|---|---|---|
| 23,254 | 15,879 | 11,022 | 5,401 | 1,037,048 | 638 | 268 |

No accepted broadcast was late, duplicated, reordered or missing without a gap, and no refused one was delivered. The checker reported one
channel: a restored desk reused two sequence numbers of a feed, whose pending broadcasts only its own lost log had delivered.
With the short retention, 17 broadcasts were reported as failed although every node delivered them. The check does not cover P4, a sender's
upload, link delay or packet loss.

## Known limits

The figures from runs were measured on the first release's protocol, and have not been repeated.

- The test for a majority is statistical. With exactly half of the relays reachable, its error rate is under one in a million checks.
  A side with 55% of the relays can rarely prove its majority, so a nearly even cut stops acceptance on both sides.
- A sender cannot see how far behind distant peers are. If more than 1% of the peers cannot download the network's traffic,
  accepted broadcasts reach them late. At 5% loss and 160 ms, CUBIC carried about 117 broadcasts/s with most nodes
  backlogged, in a run before commit ef9b32f. Use BBR on lossy paths: `sysctl net.ipv4.tcp_congestion_control=bbr`.
- Tokens stay required for about 25 s after a lasting overload, and many submissions are busy for the first 10 s, until
  the lower rate has come back through gossip.
- If an overload saturates the uplinks, nothing is accepted while the backlog drains. That takes longer the less they carry beyond
  `max_broadcast_rate`, because admission goes on meanwhile.
- While a partition cuts off the directory, senders keep its last bitmap. With 15% cut off, the majority
  accepted 40 broadcasts/s, against 46 and 56 when the directory was on its side.
- A restored copy whose manifest is damaged needs an operator: the node refuses to start, and says what to delete.
- The simulator has no congestion window, so it cannot reproduce the effect of loss on TCP's throughput.
