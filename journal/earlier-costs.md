# Earlier measurements of a node's cost

The first four sections are of the first release's protocol, which had two separate root copies, rounds of 1.4 s, no
thinning of cover and no quiet pace. The others are of later commits on a busy machine.
[Performance](../docs/performance.md) has the current figures.

Hardware: a virtual machine with 32 AMD EPYC cores and one virtual disk that ran nothing else; Linux, Go 1.26, loopback.
Its host has other tenants, and its speed drifts by 20% or more, so compare figures only within one table.

Unless a section names another, the figures are from commit 8d88d7b. The machine's memory was written once beforehand,
because the first use of a page in a new virtual machine can add a fifth to a node's CPU time.

## Against GossipSub

200 broadcasts/s with that release's parameters for 50,000 members: ten layers of cover, the monitor, the synced log on the
disk, and one streaming reader per node. These are three rounds of that commit's `bench/compare`, which had no faults, and gave GossipSub
its default mesh and a steady load. [The present method](../bench/README.md) makes GossipSub far cheaper.

| 4,096 bytes | CPU per delivery, µs | CPU ratio (worst round) | Ingress per payload byte | Ingress ratio | Largest PSS, median |
|---|---|---|---|---|---|
| GossipSub, 80 nodes, the better setting | 816, 914, 909 | | 7.24 | | 39.2 MiB |
| Treecast, 80 nodes, 6 trees per round | 182, 209, 202 | 0.223 (0.229) | 1.82 | 0.252 | 26.1 MiB |
| The same, minus the 5 extra trees | 76, 81, 97 | **0.093** (0.106) | 1.15 | **0.159** | |
| That, with all broadcasts in channels of 8 | 112, 123, 119 | **0.135** (0.138) | 1.17 | 0.162 | 26.4 MiB |

A direct run of 448 nodes with 1 tree per round needs no subtraction. At commit c6e4855 it gave ratios of **0.114** and **0.163**, where the subtraction
gave 0.106 and 0.160. On 28 cores of a host with other load, three rounds of 14 s at de65fc0 gave worse CPU ratios: 0.174, and 0.211 in channels, with 1.0 to 1.5% of a core when idle.

| 200 bytes | CPU per delivery, µs | CPU ratio (worst round) | Ingress per payload byte | Ingress ratio | Largest PSS, median |
|---|---|---|---|---|---|
| GossipSub, 80 nodes, the better setting | 729, 733, 801 | | 10.31 | | 22.0 MiB |
| Treecast, 80 nodes, 6 trees per round | 177, 176, 194 | 0.242 (0.242) | 17.24 | 1.67 | 18.2 MiB |
| The same, minus the 5 extra trees | 77, 81, 88 | 0.110 (0.111) | 4.44 | 0.431 | |
| That, with all broadcasts in channels of 8 | 96, 116, 109 | 0.136 (0.159) | 5.44 | 0.528 | 18.3 MiB |

One tree per round is the cover of a 50,000-member network. Only a channel's later messages have a signature, so the cost
depends on their share: none in the first rows, and seven of eight in the last. With small tips, most ingress is cover.

| Idle node, six rounds | Measured | Target |
|---|---|---|
| CPU, of one core | 0.69 to 0.85% | 1% |
| Traffic each way | 0.87 to 0.88 Mbit/s | 1.2 Mbit/s |
| PSS | 10.0 to 11.0 MiB | |
| Each further tree per round | 0.36 to 0.46% of a core, 0.80 to 0.83 Mbit/s | |

These figures leave out five costs:

- All relays are reachable in these runs. Otherwise the [probe rate](../docs/protocol.md#the-proof-of-a-majority) rises.
- A node derives one X25519 secret, about 40 µs, for each peer that it first exchanges a datagram with. Among 50,000, that
  is an estimated 0.2% of a core after a start, and it halves about every 12 minutes.
- Delay spreads gossip over more frames, and a network interface costs more per packet than loopback.
- PSS is higher where no other process shares the binary's pages.
- During a [flood](../docs/protocol.md#floods), each message also has a token to verify.

## 1,000 processes on one machine

200 broadcasts/s of 4,096 bytes for 40 s with every delivery checked, at commit 54b8844. Every run kept every promise. The second scenario
saturates the machine, so its latency follows the host's speed: commit 275a6aa had a p99 of 41 s between these two runs, and c6e4855 one of 16 s at 125 µs. Node data is on
a tmpfs: on the disk, which would have to take 820 MB/s, an earlier run kept the promises with a p99 of 24 s.

```sh
go build -o bin/ ./cmd/...
bin/treecast-lab run scenarios/one-machine.toml --data-dir /dev/shm/run
```

| Scenario | Parameters | Busy | Submit to 99%: p50, p99, max | CPU per delivery | Ingress per payload byte | Largest PSS | Named |
|---|---|---|---|---|---|---|---|
| `one-machine.toml` | Default | 112 of 8,053 | 6.8, 16.8, 22.7 s | 117 µs | 1.18 | 32.2 MiB | |
| The same on a contended host, at 8ccc1b8 | Default | 750 of 8,053 | 22.3, 47.0, 55.9 s | 234 µs | 1.49 | 30.1 MiB | |
| The same there at 2e71256 | Default | 541 of 8,053 | 16.0, 39.0, 53.2 s | 197 µs | 1.30 | 30.3 MiB | |
| `one-machine-dropping.toml`: 20% drop everything | 3 trees per round | 0 of 8,059 | 8.1, 34.9, 49.2 s; again 8.8, 32.1, 50.3 s | 167, 160 µs | 1.41 | 32.8 MiB | 0.2% |

## Against the baseline

`scenarios/baseline.toml` with `duration_s = 20`, on a tmpfs, alternating: 300 nodes, Zipf senders and 5 trees of six layers
per round. No run refused a submission or broke a promise.

| Version | CPU per delivery, µs | Submit to 99%: p50, s | p99, s | Ingress per payload byte | Largest PSS, MiB |
|---|---|---|---|---|---|
| 8d88d7b | 211, 195, 186 | 4.76 to 4.80 | 7.78, 7.79, 7.48 | 1.81 to 1.85 | 26.9 to 27.6 |
| [Baseline](baseline.md), 5299768 | 415, 408, 399 | 4.99 to 5.04 | 10.65, 8.06, 7.81 | 1.71 to 1.73 | 25.3 to 25.5 |

Ingress is higher than the baseline's because a cell has room for a rate-limit token, and the monitor adds path probes.

## Start-up, catch-up and the directory

Real processes, with logs of 4,096-byte messages on the disk. Each range covers three runs.

```sh
go test ./bench/timing -run '^$' -bench . -benchtime 1x    # three times
```

| Path | Measured |
|---|---|
| Start after a kill until the API serves a message, with a 4 GiB log and 50,000 members | 90 to 105 ms; 68 to 83 ms with the node's files out of the page cache |
| An empty disk until ready, for 60,000 messages from 8 neighbors at the default 20 Mbit/s each | 14.1 to 14.3 s, 4,200 messages/s |
| The same at 1,000 Mbit/s: one-shot broadcasts, and channels of 32 | 6.9 to 7.5 s, and 7.9 to 9.1 s |
| The directory of 50,000 members, receiving 35,000 and sending 23,400 datagrams per second | 46 to 63% of one core, 78 to 86 MiB PSS, no datagram dropped |
| The same, while it derives all members' keys after its start | 16,000 to 20,000 datagrams dropped |

The directory's members are a mock that makes the monitor order as many path probes as it can. It requests no tokens. A
third of the directory's time is the kernel's sending on loopback, so a host with slow packet I/O may not carry that load.

The demo takes 39 to 43 s on 2 cores with an empty build cache and downloaded modules, in three runs:
`GOCACHE=$(mktemp -d) taskset -c 0,1 go run ./cmd/treecast demo`.

## Cost at the peak rate

`treecast-lab cost` runs the product's daemon in a few dozen processes on Linux, with the rules and the cover of 50,000 members. So few desks cannot submit 200 tips a second,
so each node releases its share as a leaf does. One reader per node checks every delivery. The means leave out the directories, and each log keeps 64 MiB.

```sh
bin/treecast-lab cost --nodes 32    # also with --channel-length 8, and with --rate 0 --duration 1m
TMPDIR=/dev/shm bin/treecast-lab cost --nodes 12 --rate 5000 --upload-mbits 2000 --retention-mib 512 --warm-up 2s --duration 10m
```

These runs had 32 Xeon cores with other work, at a load average of 65 to 510. The first run of each of the first three rows had the most. The last row precedes a [small change](node-cost.md) of the directories' timing.

| Load, in tips of 4,096 bytes | Share of a core | CPU per delivery, µs | Target | Largest PSS, and that of a directory |
|---|---|---|---|---|
| 200/s for 2 minutes | 2.3 to 2.5% | 125, 117, 117 | 50 µs, missed | 22 and 38 MiB |
| The same in channels of 8 | 3.2 to 3.4% | 170, 158, 160 | 75 µs, missed | 24 and 41 MiB |
| None, before the quiet pace | 0.88, 0.83, 0.80% | | 0.4%, missed | 9 and 14 MiB |
| 5,000/s for 10 minutes, on a tmpfs | 19 to 20%, and 67% at a directory | 39, 40 | Met on loopback | 210 and 943 MiB |

Submission is not measured. A roster of 50,000 would add about 7 MiB under load, and the [key filters](../docs/disk-format.md) reach 7 MiB after some hours at 200/s.
A directory's PSS keeps growing, because it includes the cached pages of its mapped database, which the kernel can reclaim. Its own memory is 26 to 30 MiB at 200/s.

The shares below are from `perf record -g` at 200/s. The floors use primitives timed alone on one core, or estimates (~).

| Work | Floor per delivery | Basis | Share |
|---|---|---|---|
| Sockets, with TLS, handshakes and datagram ciphers | ~8 µs | About 150 writes and reads a second, and AES-GCM twice | 25% |
| Gossip, the pool, timers, garbage collection and the rest | ~2 µs | 16 lookups per message | 21% |
| Sealing and peeling cells | 10 µs | 25 seals of 57 µs and 11 opens of 45 µs a second | 14% |
| Wake-ups and scheduling | ~2 µs | 40 polls a second | 11% |
| The log, with syncs | ~5 µs | One copy, and 4 commits a second | 10% |
| Message hash and parsing | 3 µs | SHA-256 of 4 KiB | 8% |
| The API, with a stream to one reader | ~3 µs | Base64, AES-GCM and one copy | 7% |
| Checkpoints | 2 µs | 16 signatures a second | 4% |
| Total | **~35 µs** | | |
| Signature of a channel's later message | 25 µs more | Ed25519 in a batch of 16; 36 µs alone | |

All nodes work at the same instant of each round, and each starts with cold caches.

## Reading

These runs had two cores for all their processes.

A real node process with a million messages of English words in the page cache; one run. The
[journal](web-inbox.md) has repeated runs on a smaller log.

```sh
go test ./test -run '^$' -bench Reading -benchtime 1x -messages 1000000
```

| Path | 100-byte payloads | 4,096-byte payloads |
|---|---|---|
| The event stream, not decoded | 3.1 s | 8.8 s |
| `client.Follow` | 2.7 s | 11.0 s |
| `client.ReadToEnd`, by pages | 4.3 s | 12.9 s |
| `treecast tail`, and with `--json` | 5.5 s, 5.1 s | 23.0 s, 20.0 s |
| The newest 100 messages | 2 ms | 5 ms |

The node's largest cost is the SHA-256 that gives each message its ID. A search skips it.

The web inbox in headless Chromium 156 without a GPU, while a user types and tips of 4,096 bytes are appended to a real
log behind the API's handler; one run each at commit 228fad8, while other work loaded the machine's other cores. Figures are for each quarter of a run, or the range of those.

```sh
go test ./test -v -run InboxUnderLoad -tip-rate 200 -load-duration 10m -timeout 15m
```

| Load | Key press to frame: p50, p99 | Main thread busy | DOM nodes | Script heap | Renderer PSS, MiB |
|---|---|---|---|---|---|
| 200/s for 10 minutes | 16 to 23 ms, 51 to 57 ms | 16 to 21% | 2,700 to 5,700 | 1 to 3 MiB | 97, 117, 123, 128 |
| 5,000/s for 5 minutes, which is the tips of 2 hours at 200/s | 35 to 40 ms, 77 to 90 ms | 33 to 36% | 1,700 to 4,000 | 8 to 21 MiB | 157, 158, 173, 159 |

In the first run the renderer's memory had not quite leveled off. No longer run has been measured.

## Searches, lookups and watches

A real node process with a million tips of 64 to 4,096 bytes in the page cache, on a virtual machine with 32 Intel Xeon cores and a load average of 15 to 85. Calls are those of the Go client.
Each tip has the words of one language, by Zipf's law. Each column is one run of 200 random queries, whose first pages of 100 were checked against a plain scan.

```sh
go test ./test -run '^$' -bench 'Search$' -benchtime 1x -messages 1000000   # -word-lists DIRECTORY for real words
go test ./test -run '^$' -bench Watches/4096 -benchtime 1x -messages 1000000
```

| First page: median and slowest | Words of 13 real languages | Invented words with few letters |
|---|---|---|
| A frequent word | 13 and 18 ms | 9 and 32 ms |
| A rare word | 28 and 127 ms | 39 and 1,301 ms |
| A misspelled word | 38 and 47 ms | 37 and 988 ms |
| Two or three letters | 10 and 48 ms | 10 and 43 ms |
| A number | 39 and 45 ms | 35 and 61 ms |
| A whole word | 43 and 55 ms | 22 and 50 ms |
| Two words | 47 and 94 ms | 36 and 741 ms |
| A phrase of two words | 57 and 74 ms | 45 and 158 ms |
| A phrase of three words | 54 and 68 ms | 46 and 57 ms |
| Four terms with OR, and one with NOT | 29 and 340 ms | 12 and 4,413 ms |

A search is slow if many tips have all 4-grams of its words and still do not match, for example because of a NOT. The [index](../docs/disk-format.md#search-index) has these costs, in the same two runs.

| Case | Cost |
|---|---|
| A search before the index exists, for a frequent word and without a match | 60 to 72 ms, and 16 to 17 s |
| A search without a match afterwards, and in the first second after a restart | 60 to 72 ms, and 0.9 s |
| Building the index after a login, and the first search without a match after that (a third run) | 78 s with 72 s of CPU, and 48 ms |
| Its files, for 2,084 MiB of segments | 1,403 to 1,433 MiB |
| Additional resident memory at the peak of building, and after a restart and 200 searches | 10 MiB, and 4 MiB |
| Lookup of a stored ID, and of an absent one | 0.8 to 6.5 ms, and 1.3 to 1.6 ms |
| The first lookup after a start of an ID that no key file has | 129 to 163 ms |

The next table has the share of a core that 100 watches of four terms add to a node in three runs, while 16 feeds send 200 tips of 4,096 bytes a second. The node takes about 5% without them.

| Reader | Share |
|---|---|
| The counts, polled as the web inbox does | 0.7 to 1.0% |
| One stream with `watch=*`, as `tail` uses | 1.1 to 1.3% |
| 100 streams, each with its own `match` | 2.2 to 2.7% |
