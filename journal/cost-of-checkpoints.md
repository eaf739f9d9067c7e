# What the checkpoints cost

The release 67a7658 and the protocol with checkpoints ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.
The later commits also have every other change since that release.

## 10,000 simulated peers

The command was `treecast-lab sim scenarios/peak.toml --peers 10000 --seed S`. The target, a median acceptance of at most 7.5 s, is met with each seed.

| Commit | Seed | Submitted | Busy | Pending | Submit to 99%: p50 | p99 | Maximum | Acceptance: p50 | p99 | Maximum | Ingress per payload byte | CPU time |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 67a7658 | 21 | 5,363 | 13 | 28 | 4.05 s | 9.95 s | 21.9 s | 14.31 s | 19.9 s | 31.7 s | 1.43 | 2,558 s |
| | 22 | 5,299 | 9 | 28 | 4.04 s | 9.93 s | 20.3 s | 14.29 s | 20.0 s | 42.5 s | 1.43 | 2,006 s |
| | 23 | 5,364 | 12 | 40 | 4.04 s | 9.87 s | 25.9 s | 14.31 s | 19.8 s | 35.7 s | 1.43 | 1,984 s |
| acebb40 | 21 | 5,363 | 12 | 15 | 3.94 s | 10.14 s | 19.6 s | **7.06 s** | 13.1 s | 22.2 s | 1.43 | 2,054 s |
| | 22 | 5,299 | 8 | 17 | 3.95 s | 9.93 s | 14.6 s | **6.86 s** | 12.9 s | 17.8 s | 1.44 | 1,947 s |
| | 23 | 5,364 | 11 | 18 | 3.94 s | 9.76 s | 20.5 s | **6.67 s** | 12.5 s | 23.0 s | 1.44 | 1,963 s |

No run had a violation or a gap, and the estimators named at most 0.1% of the senders. Every verdict is inconclusive, because the scenario has no channels and too few retries for P3 and P4.
The first run waited 403 s for the host's CPUs, and the others under 9 s.

## 1,000 real processes

The scenario was `scenarios/hosts/main-job.toml` at 60 submissions/s. **Its load phase and the times of its faults were halved** to shorten the runs, so the faults are twice as frequent as in
[the earlier runs](cost-of-the-fixes.md), and the figures are not comparable with those.

```sh
sed -E 's/^rate = 200$/rate = 60/; s/^duration_s = 180$/duration_s = 90/
	s/^at_s = 40$/at_s = 20/; s/^at_s = 70$/at_s = 35/; s/^at_s = 100$/at_s = 50/; s/^at_s = 140$/at_s = 70/' \
	scenarios/hosts/main-job.toml > main-job-60.toml
treecast-lab run main-job-60.toml
```

Channels have each commit's longest permitted length, so the two workloads differ although both have seed 1.

| Commit | Run | Submitted | Accepted | Busy | Otherwise refused | Pending or unanswered | Retried | Channels that reached 8 tips | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 67a7658 | 1 | 5,103 | 4,877 | 94 | 16 | 116 | 859 | 183 | Inconclusive: 2.2% refused |
| | 2 | 5,118 | 4,907 | 92 | 9 | 110 | 342 | 184 | Inconclusive: 2.0% |
| | 3 | 5,107 | 4,898 | 86 | 6 | 117 | 352 | 185 | Inconclusive: 1.8% |
| 182fa05 | 1 | 5,420 | 4,790 | 87 | **476** | 67 | 1,169 | 77 | **P5 broken**, and 10.4% refused |
| | 2 | 5,421 | 4,941 | 51 | **370** | 59 | 245 | 136 | Inconclusive: 7.8% |
| | 3 | 5,428 | 4,955 | 63 | **360** | 50 | 312 | 150 | Inconclusive: 7.8% |

| Commit | Run | Submit to 99%: p50 | p99 | Maximum | Acceptance: p50 | p99 | Maximum | Ingress per payload byte | CPU per delivery | Largest PSS |
|---|---|---|---|---|---|---|---|---|---|---|
| 67a7658 | 1 | 9.0 s | 20.7 s | 39.3 s | 19.1 s | 43.5 s | 76.1 s | 3.30 | 638 µs | 31.2 MiB |
| | 2 | 7.7 s | 19.6 s | 24.7 s | 17.6 s | 40.1 s | 71.6 s | 3.25 | 589 µs | 31.0 MiB |
| | 3 | 7.5 s | 19.2 s | 35.2 s | 17.6 s | 41.5 s | 72.9 s | 3.21 | 581 µs | 30.7 MiB |
| 182fa05 | 1 | 9.7 s | **39.2 s** | 67.3 s | 14.8 s | **48.9 s** | 73.7 s | 3.65 | 754 µs | 47.1 MiB |
| | 2 | 5.8 s | 19.3 s | 32.3 s | 10.4 s | 24.8 s | 58.8 s | 3.13 | 576 µs | 37.0 MiB |
| | 3 | 6.1 s | 16.2 s | 41.6 s | 10.6 s | 23.5 s | 59.1 s | 3.15 | 586 µs | 37.2 MiB |

No run lost, delayed, repeated, changed or reordered an accepted tip, and none had a gap or a failed tip. The estimators named at most 0.4% of all senders. The runs used 20 to 22 cores on average.
The first run of each commit was the slowest. They waited 211 and 27 s for the host's CPUs, and the others 2 to 29 s.

### The violation of P5

The checker reported "submissions for which a running sender was unreachable: 2 (first: broadcast 3837, submitted to peer 426 at 76.7 s)".

Only the summary was kept, so the cause is inferred: **the runner made both requests over 10 s after it had recorded them,** when it had killed their senders.

From 76.7 s on, the plan has exactly two submissions whose sender is killed later: that one, at 83.0 s, and broadcast 3930 of 78.1 s, at 88.0 s. So the delay was common to two nodes.
The runner syncs its record before each request and after each answer, about 180 times a second. Its callers queued for a mutex, and each then synced whatever later callers had appended,
although its own event was durable. So the queue advanced by about one caller per sync. 2,700 callers at that rate, with a sleep for the sync, waited as follows in one run each:

| Sync | Before: median | Maximum | With shared syncs: median | Maximum |
|---|---|---|---|---|
| 10 ms | 43 ms | 0.31 s | 16 ms | 30 ms |
| 30 ms | 6.3 s | **12.5 s** | 46 ms | 69 ms |
| 60 ms | 7.1 s | **14.1 s** | 92 ms | 227 ms |

Callers now share a sync, and the checker judges an unreachable sender at the time of the request, whose error the record keeps. `TestSyncWaitsOnlyForEarlierEvents` counted 200 syncs for 200 callers before,
and `TestUnreachableSenderIsJudgedAtTheTimeOfTheRequest` gave the same message. That wait was also part of every latency of a real run, which may explain this run's p99.

Idle connections were ruled out by reading: the client closes them after 30 s and the node after 2 minutes, and the client repeats a request that fails on one.

### The refusals

7 to 9% of the submissions were refused with another answer than busy, against at most 0.3% before. Of about 290 channels only 77 to 150 became full.
The simulator does not reproduce it: with the same file at acebb40, it refuses 3 submissions in that way, fills 238 channels and charges no split round.

The first hypotheses, late bitmaps and the exposure of retries, were both wrong. Six more alternating runs had `channel_spacing_s = 5`, and were stopped after about 55 s of load, without a verdict.
Their builds logged each charged split round, and each check that found a channel exhausted. A refusal takes two such checks.

| Commit | Submitted | Checks that found a channel exhausted | Charged split rounds |
|---|---|---|---|
| 67a7658 | About 2,730 | 0, 8, 2 | 0 |
| 8c3fd91 | About 2,930 | **458, 541, 607** | 0 |

All but 8 of the checks at 8c3fd91 named the anonymity budget. Most sampled channels had ended after 4 or 5 of their 8 tips, with an exposure of about 100 of 240. The scenario has no answers or amendments, and few
senders have an outage. That leaves **the charge for late checkpoints** in `internal/core/outbox/late.go`, which was not logged itself. It costs a channel one bit for each accepting checkpoint that
arrives less than 250 ms before it takes effect, 2 s after its time. Honest directories on a loaded machine apparently miss that margin often. Their delay was not measured.

A fourth run, of 82ddc34 on another 32-core machine with a few other tests, printed each charge. It had no violation, and used 509 µs per delivery. Of 5,435 submissions, 5,264 were accepted, 71 were busy
and 40 were otherwise refused. Delivery to 99% took 4.9 s at the median and 19.7 s at p99, and acceptance 8.1 and 22.7 s.

| Cause | Channels that ended early |
|---|---|
| A late bitmap | None, so the first hypothesis was wrong for this run |
| Retries | 16, after 6 or 7 of 8 tips |
| One late checkpoint, which costs 1 bit | 7, after 4 tips |

Checkpoints arrived 1.8 s before their effect at the median, and 1.4% of the acceptances had under the required 250 ms, three quarters of them within 20 s. About 100 channels with one late checkpoint
would explain the slower machine's refusals, but that was not observed. A [jitter](channel-account.md#late-checkpoints) has since cut the charge to 0.08 bits.

### With the tree of eleven layers

The same command ran at 89cc88c, which also has the shared syncs, the jitter, the channel account and pushes. Both runners were built with one more field, the error's text in each refusal event.
Channels have 9 tips at 67a7658 and 15 at 89cc88c, whose clients continue in a new channel when one ends early. A run took 249 s and 305 to 312 s, so the workloads differ again.

| Commit | Run | Submitted | Accepted | Pending or unanswered | Busy: starting | Busy: no token | Channel exhausted | Refused | Retried | Channels that ended early |
|---|---|---|---|---|---|---|---|---|---|---|
| 67a7658 | 1 | 5,112 | 4,903 | 113 | 86 | 0 | 10 | 1.9% | 361 | Not reported |
| | 2 | 5,117 | 4,923 | 110 | 81 | 0 | 3 | 1.6% | 355 | |
| | 3 | 5,115 | 4,920 | 109 | 79 | 0 | 7 | 1.7% | 405 | |
| 89cc88c | 1 | 5,178 | 4,984 | 52 | 67 | 15 | 60 | **2.7%** | 523 | 290 |
| | 2 | 5,181 | 5,030 | 58 | 51 | 2 | 40 | 1.8% | 201 | 258 |
| | 3 | 5,179 | 4,994 | 82 | 71 | 7 | 25 | 2.0% | 353 | 265 |

| Commit | Run | Submit to 99%: p50 | p99 | Maximum | Acceptance: p50 | p99 | Maximum | Ingress per payload byte | CPU per delivery | Largest PSS | Wait for the host's CPUs |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 67a7658 | 1 | 8.2 s | 19.4 s | 32.0 s | 17.3 s | 40.6 s | 83.5 s | 3.22 | 585 µs | 31.3 MiB | 25 s |
| | 2 | 7.7 s | 18.8 s | 29.7 s | 16.7 s | 40.0 s | 71.9 s | 3.21 | 556 µs | 29.9 MiB | 5 s |
| | 3 | 8.0 s | 19.4 s | 33.8 s | 17.5 s | 40.4 s | 73.7 s | 3.39 | 611 µs | 31.5 MiB | 14 s |
| 89cc88c | 1 | 9.0 s | **42.7 s** | 62.2 s | 14.5 s | **54.6 s** | 71.7 s | 3.96 | 781 µs | 40.5 MiB | 113 s |
| | 2 | 5.7 s | **25.5 s** | 44.5 s | 11.5 s | 31.1 s | 47.4 s | 3.80 | 713 µs | 36.3 MiB | 12 s |
| | 3 | 8.7 s | **47.5 s** | 64.6 s | 17.3 s | **63.8 s** | 81.3 s | 3.93 | 790 µs | 45.7 MiB | 6 s |

No run had a violation, a gap or a failed tip, and the estimators named at most 0.3% of all senders. Every verdict is inconclusive, because over 1% were refused.
At 89cc88c, no channel had more than 7 tips, so P4 was not decided for longer ones either.

Every refusal came from a desk that had been down earlier in the run:

- **Starting.** The desk had not agreed on the time, reached a majority, caught up or checked its channels. The same number of busy answers came within 20 s of a return, most of them within 5 s.
  They alone are 1.0 to 1.4% of the submissions at 89cc88c, and the runner does not repeat them.
  Such a submission now waits at its node. One simulated run of `peak.toml` with 3,000 peers then had no busy answer in 2,778. The start itself is no faster.
- **No token.** The network required tokens in every run of 89cc88c, although nobody flooded. The same number of busy answers came 45 s or more after a return. What began the rationing was not recorded.
- **Channel exhausted.** All but 2 of the 125 errors at 89cc88c named the anonymity budget.

**The longer p99 [came from the rationing](false-floods.md).** The runs of 89cc88c used 22 to 23 of the 32 cores on average, against 20. A saturated machine, followed by rationing, would explain it, but neither the CPU's peaks nor the waits for tokens were measured.

## Memory and leaks

One run of `bench/compare --quick` at 93dd515, on a busy machine with 80 nodes and 205 tips/s, had a largest PSS of 72 MiB, and 76 MiB with channels. The benchmark does not say which node that was. A directory keeps its raft log in memory, and compacted it only after the inbox's periodic save, every 25 s.
It now forces that save each second from 1 MiB on. On 14 real nodes with 196 tips of 4,000 bytes a second for 70 s, the four directories' largest PSS fell from 101 to 108 MiB to 39 to 42 MiB, in one run each. Another relay had 25 MiB. About 12 MiB are the mapped database.

`treecast-lab leaks scenarios/leaks.toml --pairs 2` at 82ddc34 had one result above its threshold: the flags of the sender's probe replies, with z = 7.0 and at least 0.003 bits per broadcast. Without outages, z is 0.
