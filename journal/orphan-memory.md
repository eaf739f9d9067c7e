# Memory under forging

On 20 hosts, mean PSS under `forge` rose from 21 to 40 MiB in 100 s. `scenarios/hosts/memory.toml` has the same 20 forged orphans a second on 60 processes.
A heap profile of one of its nodes, from a build with `runtime/pprof` added, showed 19.4 MiB live after 3 minutes. 13.0 of them were message bodies: 2,048 orphans
of 4,864 bytes each, and the log's tail. The collector lets the heap reach twice the live size. No other table held more than 0.9 MiB.

| Option | Verdict |
|---|---|
| 512 orphans | Not built. A full set defers new orphans for 5 s while its oldest is under 10 s old, so 50 forged ones a second would delay honest channels |
| Evict at any age | Not built. An evicted orphan that a neighbor has logged is downloaded again at once, and a repair needs it for 6 s |
| Bodies on the disk | Not built. It needs a second store and its erasure |
| 2,048 orphans, of which only the newest 2 MiB have bodies | Chosen. An orphan without a body still prevents downloads and supports a repair. It is downloaded again when its predecessor arrives, so a forged one never is |

| Measurement | All bodies | 2 MiB |
|---|---|---|
| Largest PSS, with channels limited to their default length; one run of 240 s and one of 180 s | 52.2 MiB | 34.5 MiB |
| Catch-up on 60,000 messages in channels of 32, alternating | 8.5, 8.6 s | 8.4, 9.1 s |
| 100 simulated peers, 20% dropping, 200/s all in channels of 8: p99 to 99% | 9.27 s | 9.27 s, no body dropped |
| The same with 100 forged orphans a second instead: p99, and ingress per payload byte | 14.6 s, 4.07 | 13.6 s, 3.67 |

That was not enough. Over 7 minutes with unlimited channels, mean PSS levelled off at 32 MiB, but single nodes reached 39.9 and 42.1 MiB in two runs. I took those
peaks for short backlogs that the collector doubles, without a profile of one. The node now lowers `GOGC` while its live heap is 11 to 22 MiB, which gave a mean of
27.7 MiB, a largest of 32.6, and 303 instead of 301 µs of CPU per delivery. A fixed `GOMEMLIMIT` was not built: a heap above it would collect without pause.

The cost of the orphan bound is a second download, or a retry by the sender, for an honest message that waits behind 490 newer orphans of the largest size.
