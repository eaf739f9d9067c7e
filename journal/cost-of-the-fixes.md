# What the fixes since 5e65a64 cost

Each entry in `bugs` has the cost of its own fix. These are the totals in `treecast-lab sim scenarios/peak.toml --peers N`, with the file's seed. No run had a violation.

| Peers | Commit | Submit to 99%, p50 | p99 | Maximum | Acceptance, p99 | Busy | Ingress per payload byte |
|---|---|---|---|---|---|---|---|
| 1,000 | 5e65a64 | 3.5 s | 4.9 s | 9.8 s | 8.5 s | 1 of 1,661 | 2.32 |
| 1,000 | 0141b28 | 3.9 s | **15.5 s** | 25.7 s | 18.7 s | 4 | 2.37 |
| 1,000 | 38d80b3, before a rebase | 3.9 s | **17.4 s** | 23.8 s | 20.8 s | 2 | 2.37 |
| 10,000 | 5e65a64 | 3.8 s | 4.8 s | 10.2 s | 8.3 s | 7 of 5,290 | 1.40 |
| 10,000 | 73f69b1 | 4.1 s | **10.5 s** | 40.0 s | 13.6 s | 12 | 1.40 |
| 50,000 | 9d56c6e, before a refactoring that led to 5e65a64 | 4.0 s | 4.8 s | | 8.4 s | 0.3% | 1.24 |
| 50,000 | 14fb591 | 4.3 s | **9.7 s** | 22.1 s | 19.4 s | 42 of 12,136 | 1.27 |

The median has the longer first slot for [distant desks](bugs/distant-desk-never-sends.md). The tail comes from [queued single tips](bugs/queued-tips-add-up.md), which now travel in windows because together
they named their sender. The [second check](bugs/one-neighbor-names-series.md) adds 7 s to the last row's acceptance, and the later [wait for hanging disks](bugs/hanging-syncs-lose-accepted-tip.md) about 9 s
to that of feeds and of smaller networks.

The simulation of 1,000 peers took 127 to 148 s of CPU time instead of 114 to 119 s, in three alternating runs each on 32 idle cores.

`scenarios/hosts/main-job.toml` ran on 1,000 real processes on one machine with 32 cores, once at each of these rates. Nothing was lost, late, repeated or reordered, and there was no gap.
The verdicts are inconclusive: the first sample is too small for P4, and the other runs refused over 1%. Higher rates were not tried.

| Commit | Submissions per second | Submitted | Refused | Submit to 99%, p50 | p99 | Acceptance, p99 |
|---|---|---|---|---|---|---|
| 826fc36 | 10 | 1,779 | 15 | 4.0 s | 19.2 s | 30.3 s |
| 72c005f | 60 | 10,218 | 113 | 4.0 s | 18.9 s | 30.0 s |
| ed365ce | 120 | 20,816 | 323 | 8.3 s | 19.2 s | 39.9 s |
