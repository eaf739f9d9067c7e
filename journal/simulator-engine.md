# The simulator's engine

## Problem

`peak.toml` has 50,000 peers at 200 broadcasts/s. It must take at most 10 s of wall time per simulated second and 64 GiB
on 32 cores, and give the same report on any number of cores. Among the 35,000 honest online peers we measured, per
simulated second, 7 million deliveries, 5.7 million frames and 1.1 million packets. Ten seconds on 32 cores is about 30 µs
per delivery at all peers. The peers' live state is 10 to 15 GiB, so every visit to a peer starts with a cold cache.

## Design

The alternatives in this section were rejected by reasoning and not built.

- **Conservative windows.** One global event queue is serial. Optimistic execution needs a core that can roll back. With
  a least one-way delay of 15 ms there are 67 barriers per simulated second, and each window holds some 100,000 events.
- **Order by (time, origin, origin's event count),** with a random generator per peer. Shards and workers then cannot
  affect a result. The 5,000-peer run gave the same summary on 2 and on 32 cores, and a test compares 1, 2 and 5 workers.
- **One bucket per shard and window,** not a heap per peer. Storing an event is an append that does not touch the peer.
  A bucket is chained by peer when its window starts, and each peer's few events are sorted and run together.
- **TCP without events per segment.** A frame's arrival is computed when it enters the uplink. Only a saturated uplink
  uses timers and per-link backlogs. The price is that there is no congestion window. By the Mathis formula a link with
  a 160 ms round trip and 0.5% loss carries about 1.25 Mbit/s, so the simulator is optimistic about catch-up and about
  any design that pulls most bodies over a few links.
- **Fast cipher.** AES-GCM with the recipient in the associated data. One key per recipient would add 50,000 key
  schedules that are never in the cache. A header in clear text would let a colluder read the whole subtree.
- **The memory log** stores a message pointer and an append time per entry, and a 4-byte index slot that holds the
  position and spare hash bits: 21 to 27 bytes per entry.

## Measurements

All are of `peak.toml` with `duration_s = 8` and no drain, which is 20 simulated seconds, on a 32-core AMD EPYC virtual
machine. These are single profiled runs while other work shared the machine, so compare CPU time and shares only.

| Change | CPU, user + system | Effect by itself | Kept |
|---|---|---|---|
| First version | 1,265 + 621 s | | |
| Huge pages for the heap | 1,069 + 80 s | AES-CTR fell from 467 s to 32 s | Yes |
| `GOGC=200` under the soft limit | 941 + 132 s with the next two | Background marking fell from 9.3% to 4.2%; peak memory rose from 20 to 27 GiB | Yes |
| Each link caches its delay | | The delay lookup fell from 1.9% to 0.5% | Yes |
| A ring of the last 512 keys in each log | | `Find` fell from 7.5% to 7.1%, and appending rose from 0.9% to 1.2% | No |

The first profile blamed AES-CTR for a quarter of all time. It was page faults: that code is the first to touch each new
cell body. The Go runtime does not ask for huge pages, and the kernel was in `madvise` mode. Allocating the expected heap
once, advising it and freeing it untouched marks the address range for good.

The ring of keys was a wrong guess: we expected reading the shared message, to confirm a match, to be the avoidable cost.
But the ring is as cold as the rest of the peer, and the miss on the index slot, 4% of all time, stays either way.

The three kept changes together, alternately on an idle machine:

| | Wall time of three runs | CPU time |
|---|---|---|
| Before | 66.8, 60.5, 53.0 s | 1,511, 1,383, 1,313 s |
| After | 35.9, 31.8, 30.7 s | 970, 890, 860 s |

## Memory per delivery

`overload.toml` took 88 GiB. A heap profile of 2,000 peers after 20 s at 200 tips/s, without scaling the rate, showed 841 MB
live. These changes left 572 MB, and the same deliveries and ingress on a run of 100 peers.

| Change | Before | After |
|---|---|---|
| A log holds 4-byte numbers of a shared catalog and one time per batch; its index grows by 1.4 instead of 2 | 167 MB | 91 MB |
| Buckets are blocks of 16 events. A recycled bucket had kept the capacity of a busy window while it waited for one timer | 102 MB | 10 MB |
| An observed sender keeps the headers of two rounds, instead of all since its submission | 123 MB | Under 10 MB |

Profile-guided optimization gained nothing: 44.8 and 52.2 s of CPU without it, and 46.8 and 52.9 s with it.

## What remains

In the profile with huge pages, the core's `HandleFrame` took 33%, `Tick` 24% and `HandlePacket` 13%; within those, SHA-256
of cell bodies took 7% and `Find` 7.5%. Moving events between workers took 5%, and carrying out actions 10% including half
of that. So the engine alone cannot give another factor of two. A barrier waits for the slowest worker, so on an
oversubscribed machine a simulated second took up to 30 s; `--workers` below the number of free cores should avoid that,
which we did not measure.

## A second pass, for the one-round trees

The one-round trees have three times the cells, and made a simulation 1.6 times slower. The aim was half the time of
d30afc45 with those trees. **It was missed: they run about 1.4 times as fast as d30afc45 ran its own trees.**

| `peak.toml` unless named | d30afc45 | After, with one-round trees |
|---|---|---|
| 8,000 peers on 32 idle cores, alternately: wall time | 102, 73, 68 s | 67, 54, 50 s |
| CPU time of those runs | 2,057, 1,804, 1,701 s | 1,436, 1,338, 1,217 s |
| 1,000 peers on 2 cores: CPU time, peak memory | 147 s, 1,154 MiB | 107 s, 1,015 MiB |
| `newsrooms.toml`, 700 peers | 112 s, 985 MiB | 68 s, 743 MiB |
| `host-loss.toml`, 700 peers | 40 s, 649 MiB | 28 s, 527 MiB |

The host delayed the first pair of runs. A fault in the benchmark's script lost the verdicts and the peak memory of the
runs of 8,000 peers. The other rows are single runs, and 50,000 peers were not run. The node also gained work meanwhile,
such as a bitmap each second.

### Each change

Each pair of builds ran at the same time, on two cores each of a busy machine, and gave identical reports and counters.
The scenario was `peak.toml` with one-round trees, 1,000 to 1,500 peers, 80 or 200 tips/s and about 30 simulated
seconds. Such a pair differs by up to 4% by chance. The first row is from two runs in sequence, of 2,000 peers with the earlier trees.

| Change | CPU time | Kept |
|---|---|---|
| A body of cover is 16 bytes in the fast suite, the XOR of its keys | -20% | 723833da |
| Bitmap signatures use the cache of valid signatures | Not timed; they took 6% | 723833da |
| Huge pages for 16 GiB. The estimate had covered a third of a small run's heap | -9% | 1069bc84 |
| Each peer runs as far as its own delay allows | -10% | 9555f2e2 |
| One table of the ring's round function per process, reused header buffers, and one `Frame.Size` | -15%; the round function had taken 6% | 97465e98, 438ecc83 |
| Bitmap deltas are shared by the nodes of a process | -2%; the copies had taken 23 KiB per peer among 20,000 | 8d5df8ef |
| Stems are built in two buffers | +3, -4 and -2%; building fell from 12% to 8% of the profile | Yes |
| Prefetch 39 KiB of a node's state, found by reflection, before each visit | -3% | No: 95a420d9 |
| Load the frames and headers of a visit in advance | 0% | No |
| Allocate a batch's maps at their mean size | 0% | No |
| Profile-guided optimization | -2% | No |
| `GOGC=400` in the simulator's tests | -3%, for 2.4 times the memory | No |

A delay is the sum of two access delays. So a peer whose access delay exceeds the least by s can leave its events for s
longer, and then run s beyond the window. That cut the visits from about 57 to 22 per peer and second. The directories, colluders
that may share state, and runs of up to 256 peers stay in step, because checks read them after each window.

The short bodies at first broke two positive controls of the leak search, which finds features by reflection and so found the
body's length. Its tap now pads a cell as the wire does.

### The limit

We guessed that cache misses dominate, and both prefetchers refuted that. A run of 1,500 peers had 6.6 million events at
7 µs each. Runs of 40 and 300 peers, whose state is far smaller, took 5.2 and 5.6 µs per event. So a perfect cache would gain
about 30%. The machine has no hardware counters to confirm it.

No function takes over 4% by itself. By package, the Go runtime takes 28% with its maps, gossip 15%, the simulator 8% and
all cryptography 6%. The simulator's own part, with the checker, the memory log and the adversary, is about 15%. Another
factor of two therefore needs fewer frames, offers and packets in the protocol. On 32 cores, a quarter of the time is idle.
By the shards' times among 4,000 peers, the one shard with all directories would add 7% to the wall time on 32 cores. We
did not split it, or measure the rest.

A peer holds about 500 KiB after 20 s at 200 tips/s, so 200,000 peers need about 100 GiB at that rate. The largest parts
are the links' queues of offers (70 KiB), the pool's entries (50), the log (45) and the stored progress (50).
