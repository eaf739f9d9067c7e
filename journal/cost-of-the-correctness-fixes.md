# What the correctness fixes cost

Each bug's entry has the costs that only its fix has. This one has the measurements of whole commits against 25a6ab51.

## CPU time

`treecast-lab cost --nodes 32 --duration 30s`, with `--rate 200` and `--rate 0` at once on 16 cores each of an idle machine with 32 AMD EPYC cores. The commits ran alternately, three times each.

| Commit | CPU per delivery at 200 tips/s | Share of a core when idle | Largest PSS at 200 tips/s |
|---|---|---|---|
| 25a6ab51 | 107, 115 and 130 µs | 0.82 to 0.84% | 20 to 21 MiB |
| 48a64b2c, which [writes the outbox every second and has 8 processors](bugs/outbox-writes-name-sender.md) | 125, 127 and 130 µs | 1.09 to 1.10% | 22 to 23 MiB |

A second comparison gave each benchmark 8 cores, beside a simulation. Other tenants delayed its host, so its ranges are wide.

| Commit | CPU per delivery at 200 tips/s | Share of a core when idle | Largest PSS at 200 tips/s |
|---|---|---|---|
| 25a6ab51 | 102, 127 and 156 µs | 0.78 to 1.00% | 21 MiB |
| bbb42787, with all fixes up to it | 118, 138 and 160 µs | 1.00 to 1.27% | 22 to 23 MiB |

A third compared the later fixes with the earlier ones, with one benchmark at a time on all 32 cores. The idle runs took 20 s.

| Commit | CPU per delivery at 200 tips/s | Share of a core when idle | Largest PSS at 200 tips/s |
|---|---|---|---|
| fcd22ce9 | 152, 155 and 179 µs | 1.14 to 1.25% | 23 MiB |
| c646826f | 145, 151 and 152 µs | 1.23 to 1.25% | 23 MiB |

A fourth did so at 200 tips/s only.

| Commit | CPU per delivery at 200 tips/s | Largest PSS |
|---|---|---|
| 3a421ae9 | 127, 133 and 158 µs | 23 MiB |
| e2e7e48b | 129, 133 and 145 µs | 23 MiB |

The last one compared all fixes with the release. The idle runs took 15 s.

| Commit | CPU per delivery at 200 tips/s | Share of a core when idle | Largest PSS at 200 tips/s |
|---|---|---|---|
| 25a6ab51 | 108, 114 and 124 µs | 0.80 to 0.86% | 21 MiB |
| 062d2520 | 132, 133 and 149 µs | 1.12 to 1.13% | 23 MiB |

## Latency

`treecast-lab sim scenarios/peak.toml --peers 1000`, with the scenario's seed. The simulation is deterministic, so each row is one result. Nothing was lost or late.

| Commit | Submission to 99%, p50 and p99 | Acceptance, p50 and p99 |
|---|---|---|
| 25a6ab51 | 3.75 and 15.4 s | 6.2 and 18.1 s |
| bbb42787 | 3.75 and 14.8 s | 6.9 and 17.8 s |

[Windows for every anonymous tip](bugs/fake-load-links-single-tips.md) then doubled the median. [The results](../docs/results.md#delivery) have those runs.

Among 3,000 peers, 25a6ab51 and 7aed05ae ran alternately with the seeds 4401 to 4403. Each cell has the range of the time from the submission to 99% of the peers, in seconds. No run had a violation.

| Scenario | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| `peak` | 3.8 | 7.6 | 8.4–9.5 | 17.1–17.5 |
| With `covert` 52 | 3.7–3.8 | 7.6 | 9.8–10.4 | 20–27 |
| With `evade` 0.45 | 3.8 | 7.6 | 11–12 | 18 |
| `host-loss` | 3.8 | 7.6–7.7 | 11–13 | 18 |
| `directory-loss` | 3.8 | 7.7 | 5.1–8.5 | 17 |
| `turn` | 4.0–4.2 | 7.8 | 13–16 | 18–19 |
| `turn-without-monitor` | 3.8 | 7.6 | 13–18 | 27–28 |
| With all directories down | 11–12 | 27–28 | 75–92 | 79–102 |
| `half-behind-nat` | 8.0 | 8.0 | 18 | 18 |
| `newsrooms` | 4.5–7.4 | 7.7–7.8 | 18 | 18–19 |
| `busy-desk`, among 1,000 | 25–26 | 31 | 34–41 | 44–48 |

At 062d2520, `peak` had the same p50 and a p99 of 17.2 to 17.5 s, again alternating with 25a6ab51.

A tip is also pending for longer, so more senders stop before they have their answer: 10 to 20 of about 2,900 in `peak`, against 7 to 11.
`covert` with seed 4402 did not end within 13 minutes, because it awaited two deferred tips. Its figures are from a second run that did not await them.

Among 50,000 peers, `peak` ran once with seed 4401 at each of two commits. The second run did not await deferred tips.

| Commit | Submission to 99%, p50 and p99 | Acceptance, p50 and p99 | Ingress per payload byte |
|---|---|---|---|
| 6159807a | 3.9 and 4.7 s | 6.8 and 8.0 s | 1.30 |
| acf0a0c4 | 7.7 and 17.5 s | 11.5 and 21.1 s | 1.31 |

So the p99 met its target of 5 s at full scale before the windows, and no longer does.
