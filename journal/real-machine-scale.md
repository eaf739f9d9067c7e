# 50,000 nodes on real machines

[A later table](where-the-time-goes.md) has the hardware and the final figures. All runs here are single runs.

## Making the lab fit

| Problem | Change | Effect |
|---|---|---|
| The recorder decoded every delivery | Compare its JSON with that of the first delivery of the ID | 11 µs to 0.5 µs (`BenchmarkDecodeEntry`, `BenchmarkRecordEntry`) |
| Every host wrote all members' files, and ports ran out | Only its own nodes; keys derived on all cores | A host of a 50,000-member network starts its first node after about 2 s on 2 cores |
| A colluder's process held 4 bytes per member and message, and wrote them as JSON with a copy of the roster | Lists of the peers heard, in gob; a sample of the tags | 10,000 colluders and 705 broadcasts in under 2 GB |
| Status requests fell on the start of a round | Spread over 2.5 s | Not measured alone |

I planned to reduce deliveries to per-host histograms, and did not build it. Which peers count for a broadcast depends on its
time of acceptance, which only the sender's host knows, and it would have been a second checker. Whole records take 4 to 7 bytes per
delivery, and one host collects those of 250 in 8 s.

## Steps

| Hosts | Members | Parameters, at or near commit | Rate | Median host CPU | p50 / p99 | Remark |
|---|---|---|---|---|---|---|
| 2 | 200 | Six layers, 338c8ab | 50/s | 36% | 4.9 / 8.2 s | |
| 20 | 1,000 | The same | 200/s | 39% | 5.0 / 7.4 s | 233 µs per delivery |
| 20 | 1,800 | The same | 200/s | 64% | 5.5 / 9.0 s | |
| 20 | 4,000 | The same | 10, then 30/s | 73, 84% | 9.6 / 23 s | 6 to 10% of the cells late |
| 20 | 1,600 | Ten layers, 1 s rounds, d506f62 | 200/s | 61% | 6.1 / 7.6 s | All droppers excluded, and no honest relay |
| 20 | 4,000 | The same | 10/s | 68% | 6.0 / 6.6 s | |
| 20 | 4,000 | The same with `round_ms = 3600` | 10, 30, 60/s | 47 to 65% | 8.6 / 30 s | **One broadcast was still pending at the drain limit of 30 s**, which the checker reports under P5 |
| 20 | 1,500 | 8376685; all begin to drop | 200/s | 38 to 70% | 6.8 / 27 s | 3.1% busy |
| 100 | 10,000 | 56bdcc2 | 200/s | 75% | 6.5 / 15.9 s | 217 µs per delivery, 1.0% busy, hop success 0.96 to 0.98 |
| 100 | 19,600 | The same | 5, 15, 30/s | 66 to 78% | 6.7 / 17.8 s | Hop success 0.98, 0.97, 0.92 |
| 20 | 4,100 | 1.4 s rounds, 6bc0532 | 10, then 25/s | 54 to 59% | 5.4 / 7.0 s | |
| 20 | 4,100 | The same with slots of 700 ms | 25, then 50/s | 53 to 67% | 8.7 / 9.8 s | |

No other run of this table had a violation.

## What did not help a full host

| Option | Result |
|---|---|
| Longer rounds, for less cover | Idle CPU fell from 48 to 34%. But a round's broadcasts are released at one instant, and that larger wave of gossip delayed cells: hop success fell to 0.83 at 60/s, and 7% of the honest relays were excluded |
| Node data on tmpfs, on every second host | No clear difference in CPU |
| `nice`, with and without `SCHED_BATCH`, on a third of the hosts each | No gain in CPU or late cells |
| Longer slots and guard time | On 20 hosts, hop success stayed at 0.99 up to 50/s. On 250 it fell to 0.81 at 40/s |

## Wrong guesses

I expected the tunnels' single thread to stop at the 44,000 packets a second at which it took a whole core. It batches: one host
took 98,000 small datagrams a second from 200 others. The real cost is that packets from many hosts batch badly. Answering 20,000 a
second from 200 hosts took 2.4 cores, against 0.7 to 0.9 for 30,000 each way between two.

So **the small steps overestimated the largest.** With 180 nodes per host at 25/s, the median host was 60% busy among 30 hosts and 75% among
250, and hop success was 0.98 against 0.83. The 100-host step had shown the trend, but I took the gain of the longer round to cover it,
and chose 25/s where 10/s might have given a clean run. A third run at 50,000 started 140 s after its start time and was discarded.

## Failure: tokens starved the directory

With 4,400 members on commit a1f104c, nodes had no bitmap for the first 35 s. Later the directory reported a hop success of 0.6
on an idle, healthy network, and every node warned `fault_bound_exceeded`. A profile showed 97% of its one processor in RSA
signing. All members had also asked for tokens at once, with repeats from 100 ms on, and its socket dropped 11,000 datagrams a second.
The simulator signs at no cost, so it could not show this. Each weekly key would have repeated it.

The directory now takes all processors when it first signs, and members spread their first request over the time that it needs for
all. The same run then had no drop at the directory, no dropper in the pools at time 0, and a hop success of 0.996. The two
changes were measured only together, and with the signer's own limit to half of the cores.

A flood that begins before the members have been served still makes them all ask at once. That was not run.

## Not measured

A rate below 25/s at 50,000; delay and loss above 2,000 members; `selective` colluders above 2,000 real members; runs longer than
a few minutes; MTU 1,500 above 1,000 members.
