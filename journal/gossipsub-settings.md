# GossipSub's cheapest settings

## The problem

The first comparison ran only GossipSub's default mesh, without faults, and subtracted extra cover from Treecast's cost. On 8 cores the
subtraction gave an ingress of 0.60 per payload byte, which is impossible. It also published to GossipSub at random times, while
Treecast releases a whole round at once and so shares each wake-up among many messages.

Now both get the same bursts and the same faults ([method](../bench/README.md)). The default mesh then costs about 220 µs per delivery, where earlier
runs had 590 to 900. That is the sum of bursts, withholders that send no duplicates, and Treecast's timer slack; they were not measured apart.

All figures here are from a 32-core machine with a load average of 60 to 150. Compare them only within one stage or round.

## The search

```sh
bench/compare search --stages mesh --parallel 1 --warm-up 5s --duration 11s
bench/compare search --from 'd=0 dlo=0 dhi=0' --parallel 8 --warm-up 15s --stages gossip,dials,heartbeat,batch,transport,message,runtime
```

Each row is one run of 48 processes. It lists the settings that differ from the defaults, except those common to its stage. The bold row
goes on to the next stage. Reach is checked from the cheapest row upward, until one passes.

| Stage | Settings | CPU µs | Ingress | PSS MiB | p50, p99 s | Delivered % | Among 5,000: mean %, worst message %, slowest s |
|---|---|---|---|---|---|---|---|
| mesh | **`d=0 dhi=0 dlo=0`** | 50.4 | 1.083 | 26.3 | 1.73, 2.79 | 100.000 | 100.00, 100.00, 5.6 |
|  | `d=2 dhi=2 dlo=1` | 68.0 | 1.115 | 23.1 | 0.74, 1.67 | 100.000 |  |
|  | `d=2 dhi=3 dlo=1` | 68.9 | 1.133 | 25.0 | 0.67, 1.46 | 100.000 |  |
|  | `d=3 dhi=4 dlo=2` | 80.1 | 1.258 | 23.0 | 0.17, 0.73 | 100.000 |  |
|  | `d=4 dhi=6 dlo=3` | 102.4 | 2.064 | 22.8 | 0.08, 0.17 | 100.000 |  |
|  | No other | 229.1 | 4.881 | 26.9 | 0.28, 0.49 | 100.000 |  |
| gossip | **`dlazy=3 factor=0`** | 40.6 | 1.033 | 29.4 | 3.52, 5.35 | 99.950 | 99.69, 99.34, 12.7 |
|  | `history=1` | 45.3 | 1.035 | 26.2 | 1.73, 2.88 | 99.796 |  |
|  | `history=2` | 46.7 | 1.065 | 27.7 | 1.79, 3.06 | 100.000 |  |
|  | `factor=0.5 history=1` | 46.7 | 1.045 | 27.0 | 1.62, 2.63 | 99.864 |  |
|  | `dlazy=8 history=1` | 48.9 | 1.048 | 23.9 | 1.38, 2.33 | 99.978 |  |
|  | No other | 49.3 | 1.091 | 29.9 | 1.79, 2.89 | 100.000 |  |
|  | `dlazy=10 history=1` | 52.4 | 1.064 | 22.8 | 1.19, 1.92 | 100.000 |  |
|  | `factor=1 history=1` | 59.1 | 1.098 | 21.1 | 0.99, 1.72 | 100.000 |  |
| dials | `dials=2 factor=1 history=1` | 34.4 | 1.006 | 23.2 | 2.54, 4.14 | 94.125 |  |
|  | `dials=3 factor=0` | 34.6 | 1.019 | 28.7 | 3.95, 6.00 | 99.798 | 98.88, 98.54, 13.2 |
|  | **`dials=4 factor=0`** | 35.1 | 1.024 | 28.5 | 3.54, 5.49 | 99.976 | 99.31, 99.11, 10.1 |
|  | `factor=0` | 36.2 | 1.019 | 29.6 | 3.31, 5.54 | 99.934 | 99.69, 99.34, 12.7 |
|  | `dials=3 factor=1 history=1` | 36.6 | 1.008 | 21.5 | 1.92, 3.02 | 100.000 |  |
|  | `dials=4 factor=1 history=1` | 40.1 | 1.026 | 22.8 | 1.46, 2.30 | 100.000 |  |
| heartbeat | `heartbeat=6s` | 33.4 | 1.026 | 43.8 | 20.64, 29.67 | 99.846 | 73.77, 16.06, 30.0 |
|  | `heartbeat=4s` | 34.2 | 1.023 | 45.2 | 13.99, 23.39 | 99.910 | 98.98, 96.40, 30.0 |
|  | **`heartbeat=3s`** | 34.7 | 1.029 | 44.4 | 10.91, 18.33 | 99.768 | 99.37, 99.23, 25.2 |
|  | `heartbeat=2s` | 34.9 | 1.029 | 40.5 | 6.37, 10.05 | 99.971 |  |
|  | No other | 37.1 | 1.023 | 30.1 | 3.50, 5.70 | 99.871 | 99.31, 99.11, 10.1 |
|  | `heartbeat=500ms` | 43.5 | 1.024 | 23.0 | 1.79, 2.88 | 99.807 |  |
| batch | `batch=8 heartbeat=3s` | 34.0 | 1.022 | 44.1 | 12.29, 18.04 | 98.903 |  |
|  | `batch=16 heartbeat=3s` | 34.5 | 1.023 | 41.4 | 15.38, 23.10 | 99.516 | 99.32, 98.37, 30.0 |
|  | **`batch=2 heartbeat=3s`** | 34.6 | 1.019 | 45.2 | 10.84, 15.77 | 99.914 | 99.31, 99.06, 24.9 |
|  | `batch=4 heartbeat=3s` | 34.8 | 1.032 | 42.7 | 10.61, 15.47 | 99.303 |  |
|  | `heartbeat=3s` | 35.0 | 1.022 | 43.5 | 12.07, 16.77 | 99.658 | 99.37, 99.23, 25.2 |
|  | `batch=16 heartbeat=2s` | 35.2 | 1.029 | 41.7 | 10.66, 17.36 | 100.000 |  |
|  | `batch=16` | 35.4 | 1.024 | 33.2 | 6.79, 12.08 | 98.984 |  |
| transport | **`nagle=true`** | 34.8 | 1.020 | 44.4 | 10.84, 16.58 | 99.905 |  |
|  | No other | 35.0 | 1.033 | 43.0 | 9.55, 14.74 | 99.985 | 99.31, 99.06, 24.9 |
|  | `transport=noise-yamux` | 38.7 | 1.024 | 42.1 | 10.04, 15.23 | 99.983 |  |
|  | `nagle=true transport=tls-mplex` | 40.5 | 1.026 | 41.6 | 11.69, 18.31 | 99.991 |  |
|  | `transport=tls-mplex` | 41.5 | 1.035 | 40.4 | 10.93, 15.92 | 99.529 |  |
|  | `transport=quic` | 62.7 | 1.044 | 44.9 | 11.11, 19.37 | 99.903 |  |
| message | **`id=8`** | 32.6 | 1.007 | 45.1 | 10.54, 15.84 | 100.000 |  |
|  | No other | 33.7 | 1.028 | 42.2 | 10.04, 15.75 | 99.841 |  |
|  | `idontwant=true` | 34.0 | 1.031 | 43.3 | 10.30, 15.43 | 100.000 |  |
|  | `signed=true` | 161.9 | 1.133 | 52.1 | 11.05, 17.52 | 99.061 |  |
| runtime | **`gogc=400`** | 33.6 | 1.000 | 49.2 | 10.55, 18.28 | 99.867 |  |
|  | No other | 34.2 | 0.999 | 43.0 | 10.90, 16.07 | 99.913 |  |
|  | `gogc=200` | 34.5 | 1.010 | 47.3 | 11.29, 18.72 | 99.997 |  |

The expected winner was D=2. It is no mesh at all, which the library accepts: a mesh writes each message by itself, while one answer to IWANT carries
hundreds. After the dials stage the curve is flat, and `batch`, `nagle` and `gogc` won within the noise. They stay, since they are the search's result.
Treecast has none of these parameters, so nothing in it was tuned.

| Further runs | Result |
|---|---|
| `d=2 dlo=1 dhi=2 dlazy=3 factor=0 dials=4`, in case the greedy order had missed a batched mesh | 62.1 µs; with `batch` 2, 4, 8, 16: 58.5, 56.2, 55.7, 56.2; the last with `heartbeat=2s`: 50.3 |
| The default mesh with `gogc` 100, 200, 400 | 215, 216, 194 µs at 28, 39, 59 MiB. The comparison uses 400 |
| The same with IDONTWANT, which is the library's default at this size | 334, 299, 316 µs, and an ingress of 4.5 to 5.1 against 4.6 to 5.0. The comparison has it off |
| The heartbeat stage's winner among 20,000 routers | It fails: mean 99.35%, worst message 98.69%, p50 26.9 s. It stays, because the error favors GossipSub |

Thirty messages cannot show a rare loss near the sender, and the check has no network delay. Both favor GossipSub.
Peer scoring, partial messages and unencrypted links were not tried. Nor were bundles of messages, since one of 50,000 senders has a message every 250 s.

Two reach checks failed for reasons that seem to lie in the overloaded machine. Among 2,000 routers with `d=0 history=1 factor=1`, one message reached only its sender,
and a repeat with the same seed reached 100%. Among 20,000 with `heartbeat=2s`, the mean was 31%, and one message did not reach even its sender in time.
The check now returns an error, not a verdict, if a connection is lost or its timers are late. A repeat of the second run gave that error.

## The comparison

Treecast was at commit 81e6e170.

| Run | Treecast: µs, ingress, p99 s | Default mesh, with `gogc=100` | Tuned | CPU ratios |
|---|---|---|---|---|
| `--quick` on 8 shared cores | 120.3, 1.171, 1.42 | 224.6, 4.905, 1.71 | 33.0, 1.001, 17.05 | 0.54, 3.6 |
| Channels of 8, for 15 s | 168.2, 1.222, 1.82 | 201.3, 4.973, 0.12 | 32.2, 1.017, 17.53 | 0.84, 5.2 |
|  | 167.7, 1.205, 2.03 | 229.4, 4.916, 1.12 | 31.8, 1.015, 19.07 | 0.73, 5.3 |
|  | 175.5, 1.205, 2.03 | 207.7, 4.487, 0.21 | 33.4, 0.999, 19.96 | 0.84, 5.3 |

The targets were 0.1 of the default mesh and 0.5 of the tuned settings, and both are missed by far. The second would need about 16 µs, which is below
Treecast's estimated floor of 24 µs with its cover. Treecast is cheaper than the default mesh and faster than the tuned one, but GossipSub with
`d=2` or with `d=0 history=1 factor=1` has about Treecast's latency at half its CPU, without anonymity or a log.
