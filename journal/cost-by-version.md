# Cost and latency against earlier versions

The versions ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Node data was
on a tmpfs, and the machine's memory was written once beforehand. No run had a violation.

## 1,000 processes at 200 tips a second

The command was `bench/one-machine scenarios/one-machine-dropping.toml`, with 7,824 submissions. 67a7658 kept the three
trees per round of its own scenario, and the later commits have the default of one.

| Commit | Busy | Pending | Gaps | Submit to 99%: p50, s | p99, s | Maximum, s | Acceptance: p50, s | CPU per delivery, µs | Ingress | Largest PSS, MiB | Busy cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 67a7658 | 14, 12, 13 | 41, 40, 40 | 1, 1, 0 | 9.28, 9.15, 9.21 | 40.4, 30.0, 30.6 | 61, 51, 57 | 19.2 | 215, 193, 198 | 1.46 to 1.48 | 32.3, 31.2, 31.8 | 30 to 31 |
| 48970513 | 0, 0, 0 | 15, 15, 16 | 6, 6, 7 | 3.87, 3.87, 3.90 | 13.0, 13.2, 13.1 | 20, 24, 20 | 6.1 to 6.2 | 144, 143, 145 | 1.29 to 1.30 | 35.9, 34.4, 35.9 | 26 |

The target of 8 s is missed. At 48970513 the slowest 1% took 0.4 s to the receipt, 13.2 to 13.6 s to the release and 0.4 s
in gossip. The simulator, which has no CPU limit, gave a p99 of 10.8 s with one tree per round and 12.9 s with two, in one
run each. That [the shared tree limit](bugs/fake-load-links-single-tips.md) causes the wait is inferred from its model, and was not traced.

## The main job at 60 tips a second

[The scenario and the runs of 67a7658](cost-of-checkpoints.md#1000-real-processes) are as before, but those had their data
on the disk. These are of 48970513, with 5,180 submissions.

| Run | Refused | Pending | Channels that ended early | Submit to 99%: p50 | p99 | p99 of single tips | CPU per delivery | Channels' tips among the slowest 52 |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 35 | 83 | 4.05 s | 17.3 s | 13.3 s | 504 µs | 48 |
| 2 | 9 | 37 | 129 | 4.06 s | 17.4 s | 13.6 s | 498 µs | 48 |
| 3 | 3 | 34 | 124 | 4.05 s | 17.3 s | 13.1 s | 497 µs | 52 |

Before the shared tree limit, [near ae59413](false-floods.md#result), single tips had a p99 of 5.7 to 8.7 s.

## The baseline's workload

This is `scenarios/baseline.toml` with `duration_s = 20`. Its 300 peers have a small network's tree. No submission was
refused. The first two rows alternated on one machine, and the last two on another.

| Commit | CPU per delivery, µs | Submit to 99%: p50, s | p99, s | Acceptance: p50, s | Ingress | Largest PSS, MiB |
|---|---|---|---|---|---|---|
| 67a7658 | 208, 208, 208 | 4.6 | 7.22, 7.65, 7.27 | 16.5 | 1.79 to 1.84 | 29.1 to 30.2 |
| 48970513 | 183, 193, 188 | 4.6 | 7.29, 7.28, 7.35 | 6.8 | 1.80 to 1.85 | 32.7 to 34.2 |
| [Baseline](baseline.md), 5299768 | 401, 411, 412 | 5.0 | 7.93, 8.02, 8.89 | 7.2 to 7.3 | 1.67 to 1.74 | 25.4 to 25.8 |
| 69f46cec | 183, 186, 197 | 4.6 | 7.34, 7.34, 7.56 | 6.8 | 1.82 to 1.86 | 32.8 to 33.7 |

## The other benchmarks

`bench/suite` ran three times at 69f46cec, and [Performance](../docs/performance.md) has its ranges. The earlier commits
have no `treecast-lab cost`, so only the workload above compares them. Some figures are worse than
[the first release's](earlier-costs.md). Those ran alone on another day, and the causes were not examined.

| Path | First release | 69f46cec |
|---|---|---|
| Start-up | 68 to 105 ms | 129 to 193 ms |
| Catch-up at 20 Mbit/s | 14.1 to 14.3 s | 18.5 to 18.9 s |
| The directory's PSS | 78 to 86 MiB | 183 to 189 MiB |
| `treecast tail` of a million tips of 4,096 bytes | 23 s | 32 to 35 s |
| The demo with its build | 39 to 43 s | 50 to 53 s |

The web inbox's load test skipped itself on that machine, so its figures were not repeated.
