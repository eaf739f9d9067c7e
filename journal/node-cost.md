# The CPU cost of a delivery

**Problem.** A delivery should cost at most a fifth of GossipSub's, which takes about 900 µs on the benchmark machine.
The [baseline](baseline.md) needed 26 of 32 cores for 300 nodes. A profile showed signatures at 23%, the Go runtime's
monitor thread at 19%, and 1,000 context switches per node and second. `docs/performance.md` has the
current figures.

**Method.** Variants ran side by side on disjoint cores of a 32-core virtual machine, and the cores rotated between
runs. Each had 80 nodes on tmpfs and 200 broadcasts/s of 4,096 bytes for 12 s, with every delivery checked. Four trees
of shape 1,1,1,2 give 20 cells per second, close to the 21 of a large network. Each node submits far more than in a large
network, so the outbox weighs more. Compare only runs with the same number within one table.

## What worked

Each row adds to the one above. Run 1 was starved of CPU time, so the gains use runs 2 and 3.

| Change | Commit | µs per delivery, runs 1 to 3 | Own gain |
|---|---|---|---|
| Start: 2 processors | | 540, 285, 257 | |
| 1 processor | `4149065` | 323, 265, 244 | 6% |
| Batch verification with curve25519-voi, under ZIP-215 | `a722891` | 293, 207, 194 | 21% |
| Raw non-blocking system calls on sockets | `30d89f0` | 265, 184, 168 | 12% |
| Outbox records without reflection | `9c139be` | 236, 175, 163 | 4% |

Each row below differs from its table's first row.

| Variant | µs per delivery, runs 1 to 3 | Gain | Kept |
|---|---|---|---|
| All of the above | 176, 178, 175 | | |
| Timer slack 1 ms (`fb55a1b`) | 157, 162, 159 | 10% | yes |
| `GOGC=200` | 172, 178, 175 | 1%, for 8 MiB | no |
| Announce every 300 ms instead of 200 | 174, 176, 173 | 1% | no |
| Announce every 400 ms | 164, 172, 171 | 4% | no |

| Variant | µs per delivery, runs 1 to 6 | Gain | Kept |
|---|---|---|---|
| Timer slack 1 ms | 233, 169, 173, 166, 155, 159 | | |
| Timer slack 4 ms (`bb0dd4b`) | 217, 158, 158, 151, 149, 148 | 7% | yes |
| Announce every 375 ms in 3 phases | 210, 155, 164, 157, 147, 148 | 7% | no |
| Both | 208, 152, 158, 148, 143, 139 | 10% | no |

Two changes were timed only by themselves:

| Change | Before | After |
|---|---|---|
| Bloom filters on the latest key files (`9adf583`): one lookup of a new key | 1,610, 2,030, 1,682 ns | 135, 120, 120 ns |
| Vector base64 (`7d036f5`): 4,096 bytes | 3,466, 3,468, 3,456 ns | 359, 360, 361 ns |

The first key file appears after 110 s at peak, so short runs never showed its cost. With the filters, 320 nodes on the
disk held 150 s at 193 µs and 24.0 MiB.

`bench/compare` gave a direct CPU ratio of 0.232 (worst round 0.263) with 1 ms of slack, and 0.200 (0.203) with 4 ms, on
two different machines. With 200-byte payloads and 1 ms, one short round gave an adjusted CPU ratio of 0.192 (161 µs) and
an ingress ratio of 0.49. So the cost is per message and per event, and hardly per byte.

## Decisions and wrong guesses

- **The monitor thread.** Any ordinary system call wakes it, and it then polls every 20 µs. Raw calls fix that only for
  peer sockets: file and HTTP calls remain. Timer slack covers those. A thread can set only its own slack, the monitor
  starts before `main`, and `syscall.AllThreadsSyscall` refuses binaries with cgo, so the node executes itself again.
- **The verifier.** Per signature: standard library 61 µs, circl 60, curve25519-voi 36 alone, and 39, 30, 27, 25 and 23
  in batches of 2, 4, 8, 16 and 48. So batches start at 3. ed25519consensus was 35 to 45% slower than voi on a busy
  machine. voi's served version is from 2023 and has no tag; that is the price.
- **Fewer frames** were expected to be the main gain. A node on loopback sends only about 65 a second, not 240, because
  leaves release once per round and gossip then finishes in a burst. In the simulator (2,000 honest peers, round trips of
  30 to 160 ms, 200/s), intervals of 200, 250, 300 and 375 ms gave a p50 of 5.37, 5.41, 5.43 and 5.55 s. 375 ms also
  raised ingress from 1.30 to 1.33, and gains only 3% on top of the timer slack. The interval stays at 200 ms. Try
  300 ms where packets cost more than on loopback.
- **circl's HPKE** has no redundant key derivation: it caches the receiver's public key. A seal takes 80 µs and an open
  49, of which X25519 is 66 and 39. Our own HPKE with voi's key generation (12 µs instead of 27) could save at most 4 µs per
  delivery, or 8% of the idle cost. Built in the second pass.
- **The extra read that returns EAGAIN** cannot be skipped through `syscall.RawConn`, which resets readiness on every
  call. All socket reads together are 3% of the profile. Not built.
- **The log** is 4% of the profile on a disk, so the commit interval and the index write stay. On tmpfs it is 13%,
  because every page is new to the virtual machine.

## Second pass: from 0.20 toward 0.1

The profile was now flat, and everything in it ran with cold caches: allocation alone took a tenth. So the aim was fewer
and larger wake-ups, and fewer public-key operations.

Eight variants ran side by side on four cores each, rotated, with 56 nodes on tmpfs, six trees of shape 1,1,1,1, and
200 one-shot broadcasts/s of 4,096 bytes for 12 s. The first six rows are successive commits, with unrelated ones between.

| Change | Commit | µs per delivery, runs 1 to 3 | Own gain | p50, s |
|---|---|---|---|---|
| Start | | 150, 155, 156 | | 3.14 |
| One loop polls all sockets every 25 ms on a timer descriptor | `7f3a366` | 142, 146, 146 | 6% | 3.22 |
| epoll in place of ppoll, and 50 ms when idle | `31ddc8e` | 139, 142, 145 | 2% | 3.25 |
| HPKE's key schedule on voi's fixed-base multiplication | `ed1b57c` | 136, 139, 142 | 2% | 3.26 |
| Tokens, repair of cells and other features | | 140, 140, 144 | -2% | 3.28 |
| [No signature on a first message](first-message-signature.md) | `275dd27` | 108, 109, 112 | 22% | 3.25 |
| That, with `GOGC=200` (not kept: 9 MiB) | | 105, 107, 109 | 3% | 3.23 |
| That, polling every 50 ms under load too (not kept) | | 100, 103, 104 | 7% | 3.36 |

- **Polling** halved the context switches, from 238 to 136 per node and second, but gained far less than the quarter that
  I expected. On 320 nodes, one run each, it gave 159 to 145 µs, and 1.05% to 0.92% idle. It costs about 0.1 s of latency,
  and 50 ms would cost that again. Latency ranks above CPU time, so 25 ms stays, and the ratio stays above 0.1.
- **A Go timer** wakes the monitor thread as well as the loop. A timerfd in the runtime's poller does not.
- **Polling datagrams needs a large buffer**, because a first-layer batch arrives at once. Below 2 MiB a goroutine drains it.
- **ppoll** over 16 cold sockets was 6% of an idle node. It was my first choice, for its simplicity.
- **X25519**, in µs: circl 44, voi's ladder 67, voi through Edwards form 46, the standard library 66. For key generation:
  circl 28, voi 13. No HPKE library takes another curve implementation for sealing, so `ed1b57c` wrote the key schedule
  itself and tested it against crypto/hpke. It is reverted: 2% does not justify our own cryptographic code in place of a library's.
- **The log.** CPU time per commit of 205 KB, three runs: buffered 598 to 682 µs, with `POSIX_FADV_DONTNEED` 771 to 836,
  `O_DIRECT` 473 to 527, and with `fallocate` too 403 to 476. That is 3 or 4 µs per delivery. Not kept: readers would mix
  buffered reads with direct writes, and serving catch-up would wait for the disk inside the core.
- **A wrong lead.** Clearing pages was 15% of some profiles. It was the first use of a new virtual machine's memory.
- **Per-peer keys** are unchanged. Their cache holds all 50,000 members, so the cost ends about an hour after a start.

## Other paths

| Path | Before | Change | After |
|---|---|---|---|
| Catch-up at 20 and 1,000 Mbit/s per neighbor, one run each | 1,944 and 2,045 messages/s | A history window of 4,096 on outbound links, since all links announce the same history | 4,188 and 9,147 |
| The directory at 50,000 members, on a loaded machine | 79% and 81% of a core, with six layers | A cache of the ring's Feistel masks, which were a tenth of the profile | 67%, with ten layers |
| Start-up with a full log | 0.14 to 0.16 s | None | |

The directory dropped 3,872 datagrams in one of five runs after that change, at 70% of a core. The cause was not found.

## Third pass: 7% where half was the aim

The targets were 50 µs per delivery, 75 µs in channels and 0.4% of a core when idle. All three are missed.

**Method.** `treecast-lab cost` replaces the subtractions. Variants ran side by side with 32 nodes each, on 32 Xeon cores at a load average of 50 to 350.
Each row is one pair of 22 s. Two copies of one build differed by 0.7% when idle, so gains of 1% are within the noise, and the counts are the better evidence.

| Change | Commit | µs per delivery | Own gain | Count |
|---|---|---|---|---|
| A checkpoint's signatures in one batch and its listings without reflection; the index of frames scans new entries in memory; one write for the API's TLS records | `9be1a67`, `3091b1e`, `29ca4a5` | 125.0 to 116.1 | 7% together. In the profile, checkpoints fell from 5.6 to 3.7%, and the stream from 8.2 to 6.8% | 3.24 to 2.42 MB allocated a second; 65 to 17 writes |
| ChaCha20-Poly1305 for datagrams, which needs no key expansion | `41ca179` | 120.2 to 118.6 | 1% | 0.19 MB less a second |
| Buffers of 63 and 128 KiB for the stream and the log | `8a72909` | 120.2 to 119.1 | 1% | 1.9 MiB less PSS |
| Retention finds canaries by the index, and does not read every record again | `44bdacd` | 126.8 to 124.5 | 2%, once retention runs | 0.22 MB less a second |
| Two bytes per key in the latest hours' filters | `b12b9a0` | 124.5 to 123.1 | 1%, once key files exist | 9 fewer wake-ups a second |
| Key files verified by checksum alone | `904fc05` | Not timed | At most 0.4% | |

The first row included a cache of the directories' expanded keys. It took a lock inside the core, and `d0b5b06` removed it. The rows add up to more than the longer runs below show.

| Three pairs of 2 minutes | µs per delivery | Release to 99%, p99 in s |
|---|---|---|
| Baseline, `302261d` | 127.6, 125.6, 123.8 | 1.80, 2.11, 1.54 |
| That with only these changes | 118.8, 116.4, 114.6 | 1.55, 1.57, 1.67 |
| Baseline again | 129.8, 127.3, 127.3 | 1.54, 1.53, 1.65 |
| `d0b5b06`, which also has the tree of 11 layers and the pushes | 125.8, 123.8, 123.3 | 2.42, 2.08, 1.68 |

The cause of the last row's higher p99 was not found; its p50 is 0.04 to 0.10 s lower. An idle node rose from 0.92 to 1.00%, at about the commit of the deeper tree. In channels, one pair gave 168 and 165 µs.
An idle EPYC machine was no cheaper: in alternating runs of 22 s with 48 nodes, the baseline took 134, 120 and 117 µs, and `b12b9a0` 114, 115 and 117.

| Tried and not kept | Result | Why not |
|---|---|---|
| Profile-guided optimization | 118.4 to 120.8 µs, and a third more allocations | No gain |
| Huge pages for the heap, by `madvise` on the runtime's arena | 116.1 to 111.7 µs, and 2 MiB more | It depends on the runtime's internals |
| A commit every 550 ms | 114.4 to 108.7 µs | The p50 is 0.26 s later |
| No sync of the index | 114.4 to 112.1 µs | Recovery could not tell a damaged last record from a torn one |
| Polling every 100 ms when idle | 0.90 to 0.87% | It delays probes and the first offer |
| Keep-alives every 2 s | 0.985 to 0.964% | Too small for a change of the protocol |

- **5,000 tips a second.** A log kept 3 MiB in memory, so at that rate neighbors and streams were served from the disk, and each message was hashed three times. It now keeps 1.5 s of `max_broadcast_rate` (`9d266de`),
  which changes nothing at the default. On the idle machine a delivery fell from 81, 57 and 58 µs in runs of 6 s to 44, 36 and 38 µs in runs of 100 s, and PSS rose from 38 to 200 MiB. That commit blames the memory for
  the tokens that ended a run, but on the loaded machine longer runs still ended so, among them the only one of 10 minutes. The likely limit is the directories: they use 63 to 69% of one processor, and list at most 2,048 tips per checkpoint.
- **Skipping the signature of a listed tip** was not built. Signatures are 22% of the profile in channels, but a node forwards a tip before it is listed, and the ID does not cover the signature. A neighbor could
  supply a copy with a false one, and the node would ignore the offers of the true one. Offers and listings would first have to commit to the signature.
- **A wrong guess** was that allocations, lookups and syncs held most of the gap. Allocation and garbage collection are a tenth of the profile, lookups 3% and syncs 4%.
- **So few nodes overstate two costs:** each answers about 40 probes of the directories a second, an estimated 4%, and has a duty five times a second.

## Fourth pass

The method is that of the third, with runs of 25 s on a tmpfs.

| Change | µs per delivery | Idle, of a core | Allocations per second, idle |
|---|---|---|---|
| Headers under plain ECIES, with voi's key generation, in place of circl's HPKE | 113.0 to 106.1 | 1.012 to 0.866% | 5,209 to 1,273 |

The second pass had reverted a like change for its gain of 2%. The tree has since grown to 15 seals. This one has no key schedule of its own: it hashes the secret and both public keys once, as the one-step derivation of
NIST SP 800-56C does, and is tested against OpenSSL's primitives.

| Tried on the disk, and not kept | µs per delivery, from 112.0 | Price |
|---|---|---|
| A checkpoint every 500 ms | 109.1 | Acceptance is 0.4 s later in the simulator |
| Polling every 50 ms under load | 103.3 | The p50 among 32 nodes is 0.07 s later, and more with each further hop |
| A commit every 500 ms | 107.1 | The p50 is 0.3 s later |
| All three | 100.3 | |

Sealing cover only to its depth would save an estimated 7% under load and 17% when idle. It was not built, because a node's CPU time would then show which of its trees can carry a tip.

## Fifth pass: 5,000 tips a second, and no gain at 200

**The rate.** Runs had 12 nodes on a tmpfs. The third pass blamed the size of a checkpoint, and my first guess was raft's window. Both were wrong.

| Variant | Result |
|---|---|
| Start | 2.3 checkpoints a second, with directories at half a core. The pools held 62,000 tips after 2 minutes |
| 4 MiB in flight to a follower instead of 640 KiB (not kept) | No change |
| Steps of 1 MiB of committed entries instead of 256 KiB (not kept: it delays cells) | 3.8 checkpoints a second |
| 0.1 ms between those steps instead of 5 ms | 3.7 a second. After 4 minutes the directories took 80 to 98% of a core and fell behind, with 30% in sorting bbolt's free pages |
| That, with bbolt's array of free pages instead of its map | Two runs of 10 minutes had every delivery right, with the busiest directory at 66 and 67% |

In those runs the first step also came after 0.1 ms. It now keeps its 5 ms, so that a normal load has no further ticks. That form held 100 s with 3.7 checkpoints a second, and has not run for 10 minutes.
Under the earlier timing, the schedule of [framed relays](bugs/framed-relays-stay-excluded.md) left 51 tips pending. The cause was not found, and two of 12 other seeds take over 800 s without this change.

After a pause of 8 s of all directories, they listed about 5,900 tips a second, so the margin is a fifth. The leader then hashes each body twice for each follower, which takes about a fifth of its time.
Raft's window would allow only about 1,900 tips a second at round trips of 80 ms, by calculation.

**A node at 200/s.** The method is that of the third pass, with one run of 25 or 30 s on the disk for each row. Nothing was kept, because no gain was worth its price.

| Tried | Share of a core, % | Why not |
|---|---|---|
| Checkpoints written in batches of 128 KiB | 2.255 to 2.228 | A kill would lose up to 25 s of them |
| Zeros ahead of the index's end, so that its sync changes no size | 2.228 to 2.221. The sync alone took 121 to 206 µs of CPU time before and 102 to 171 after, and 27 to 55% less wall time | Under 1%, on a file system that showed no journal. It may pay on one with a journal |
| Checkpoints written after the next commit, and tips signed with voi | 2.327 to 2.322 | Under 1% |
| `GOGC` up to 200 within the heap's goal | 2.356 to 2.327, and idle 0.838 to 0.815 | 7 and 4 MiB more |
| A cache of 2,048 expanded Ed25519 keys without a lock, in channels | 3.099 to 3.074 | 3 MiB more |
| Probes on the grid of gossip's ticks, idle | 0.843 to 0.847 | No gain |
| A poll deferred by up to half an interval to meet a tick, idle | 0.843 to 0.828 | Latency. A loaded node polls only 44 times a second, where 40 is the least |
| No file of mixed cells at all, idle, as a bound | 0.838 to 0.824 | Keeping it open would save half of that at most |

Of about 100 writes to links a second, 7 have only a status, and nearly all others carry offers, requests or bodies. The tool's own signing is 1.2% of the figure, and stays in it.
The recent keys moved to one table per hour, which is simpler and a third smaller. Lookups take as long as before.

**Memory.** The key filters of the 51 kept hours would take 36 MB at the peak rate. Those of earlier hours now have a budget of 4 MiB, smallest file first. One honest tip in 256 looks renewed
and needs a read of each file without a filter: by calculation 35 reads a second after two days at the peak. A hard bound would let a flood of renewed tips cause 9,000, so a file with frequent lookups gets a filter anyway.
A directory's PSS was 33 to 38 MiB, of which 7 MiB were pages of its mapped database. Unmapping them would lower the figure and free nothing, so it was not built.

### What remained

[The roofline](earlier-costs.md#cost-at-the-peak-rate) is about 35 µs. Outside the onion no function has over 5% of the profile. The onion is 14% of a loaded node and 37% of an idle one, and
code for AVX-512 IFMA would be faster, but I know of no well-kept Go library that has it. No run has lasted a day. By then the key filters, the history of mixed cells and the set of renewed tips
add about 12 MiB to the live heap, so a relay among 50,000 members would probably exceed 40 MiB at a steady peak.

## Sixth pass: the one-round trees

The aim was 0.65 of d30afc45's CPU time at 200 tips/s, with the new trees. It is missed. These are three alternating runs of each commit on an idle machine, with 32 nodes on eight cores:

| Share of a core, % | d30afc45 | `28cd4913` | Ratio of the medians |
|---|---|---|---|
| 200 tips/s | 2.97, 2.64, 2.62 | 3.18, 3.07, 3.13 | 1.19 |
| That in channels of 8 | 3.60, 3.36, 3.29 | 3.82, 3.68, 3.80 | 1.13 |
| No tips, at the full pace | 1.15, 1.12, 1.26 | 1.70, 1.67, 1.72 | 1.47 |
| The busiest directory at 200 tips/s | 13.6, 12.8, 13.0 | 9.2, 9.2, 9.3 | 0.71 |

From release to 99%, the median stayed at 0.5 s, and the p99 rose from 0.71 or 0.72 s to between 0.85 and 1.08 s. Its cause was not traced.
On shared, busy cores the first ratio was 1.17 before this pass and 1.11 near its end. The pacing of cells takes back most of what the pass gained.

**Method of the rows below.** Variants ran at the same time on the same four cores of a busy EPYC machine, with 20 to 48 nodes each, for 15 to 25 s. Each row is one such run,
so gains of 1% are within the noise. `treecast-lab cost` now prints the rates of 50,000 members beside its own: it mixes 38 to 39 cells a second where they
mix 38.2, and builds as many trees. d30afc45 mixes 11. The relays of a network that leaves out 20% as droppers mix a quarter more.

| Work, before the pacing of cells | Share of the profile |
|---|---|
| Onion: building 13, peeling 5. Nearly all is X25519 | 19% |
| TCP and TLS | 16% |
| Gossip: state, parsing, hashing and signatures | 19% |
| Disk | 10% |
| Go's scheduler and monitor thread | 9% |
| Datagrams | 10% |
| API stream | 4% |
| Garbage collection, without allocation | 2% |

| Change | Commit | Share of a core, % | Own gain | Price |
|---|---|---|---|---|
| Huge pages for the heap | `42f6ab92` | 3.156 to 3.078 | 2.5% | 3 to 4 MiB |
| `GOGC` up to 250 within the heap's goal | `6da9498a` | 3.078 to 2.951 | 4% | 3.5 MiB |
| One datagram per cell within a jumbo subnet, measured by treating loopback as one | `d2b81a17` | 2.951 to 2.864 | 3%, and 109 datagrams a second instead of 309 | No parity there. Loopback keeps the fragments, so no other figure has this gain |
| A pair key for every member, not for 65,536 | `b9064cce` | Not timed | Only a monitor of more members gains | 32 bytes per member |
| [Groups of two cells](cell-pacing.md) | `e18d9407` | 2.900 to 3.040 | -5% | |

Earlier passes had rejected the first two for their memory. The heap's goal bounds both, and the simulator already asked for huge pages through a public interface.

| Tried and not kept | Share of a core, % | Why not |
|---|---|---|
| Eight X25519 products at once with AVX-512 IFMA, for the seals (`0f1529cf`, reverted) | 3.132 to 2.835, and 1.614 to 1.363 without tips. A product takes 6 µs instead of 19 | Anonymity would rest on our own assembly. I found no Go library that has it |
| `GOMAXPROCS=1` | 3.074 to 2.787 | Peers could time disk writes and requests |
| Polling every 50 ms | 3.058 to 3.014 | Ticks now cause most wake-ups. Each hop of gossip would take up to 37 ms longer, by calculation |
| Polling every 12 ms | 3.058 to 3.250 | It would save up to 20 ms per hop. Among 24 nodes, the median from release to 99% was 0.55 to 0.56 s at all three intervals |

These were not built:

- **`sendmmsg`, `recvmmsg` and a clock without a system call.** I expected the 1,100 system calls a second to matter. Entering and leaving the kernel is 1.7% of the
  profile for all of them, and a cell is already one call. The rest is work per packet.
- **Batch inversion** could save 2%, but both libraries invert inside their calls. Tables for the recipient's key would take 30 kB per relay.
- **Stored pair keys.** Deriving all of 50,000 takes about 2 s once per process, by calculation, so a file of secrets would only help a node that restarts often. It is
  about 0.3% of a core in a node's first ten minutes, which `cost` leaves out.
- **Fewer threads.** A poll already wakes only one. Of 173 wake-ups a second, 73 are in the poller, 36 in the monitor thread, 25 in syncs, and 26 in threads that look for work.

On four cores, 28 nodes per core kept the full pace and lost no cells, with the cores 85% busy. At 34 per core the monitor slowed the trees to a half or a third.
The only saturated 150 ms of a round began 0.3 s after the release, when the nodes commit and stream its tips.

Reaching 0.65 would take vector X25519 for seals and peels (about 13%), gossip in fewer frames (15% in a study of stripes), and more than either from items of 1 to 2% each.

## Seventh pass: the roofline, and packets

The aim was again 0.65 of d30afc45. **It is missed: the ratio is 1.12.** These are three alternating runs of 30 s with 32 nodes on eight cores, while other processes used the rest of the machine.
`fe90c6fc` also has the stripes, the outbound relays and 12 root cells.

| | d30afc45 | `fe90c6fc` | Ratio of the medians |
|---|---|---|---|
| 200 tips/s, % of a core | 2.85, 2.71, 2.59 | 3.21, 2.85, 3.02 | 1.12 |
| No tips, at the full pace | 1.25, 1.08, 1.08 | 1.60, 1.47, 1.50 | 1.39 |
| Wake-ups; frames; cells a second | 235; 101; 11 | 202; 72; 40 | |
| Release to 99%: p50 and p99, s | 0.49, 0.71 | 0.71, 0.85 | |

`treecast-lab cost` now turns the archive off, which took 4% of the profile among 32 nodes and holds a 1,700th of the tips among 50,000. With it, and before the stripes, the ratio was 1.25.
Two costs of a small network remain in the figure. Each node sends and receives about 18 releases a second, and answers about 42 polls of the directories, which d30afc45 does too. I estimate each at 4 to 5%.
The comparison with GossipSub and the load in channels were not repeated.

### The floor

The second column is the profile of a node with stripes on a busy machine, without the archive. The floors are calculated from timings with hot caches: 26 µs for an X25519 product, 9.4 for a key, and 2.4 to hash a body.

| Work | Share | At 3.0% of a core, ms/s | Floor, ms/s | The floor counts |
|---|---|---|---|---|
| Onion | 15% | 4.4 | 3.5 | 68 seals, 27 opens and 120 layers |
| Datagrams, with the kernel | 12% | 3.6 | 1.3 | 38 cells at 30 µs and 20 small packets |
| TCP, TLS, parsing and hashing | 15% | 4.5 | 2.3 | 200 tips at 6 µs and 72 frames at 15 µs |
| Gossip, inbox, signatures and the rest of the core | 14% | 4.2 | 1.2 | 12 signatures, and 4 µs per tip |
| Disk | 14% | 4.2 | 1.4 | 5 syncs and 0.9 MB |
| API stream | 4% | 1.3 | 0.7 | 1.1 MB encoded and encrypted |
| Wake-ups: scheduler, monitor thread and driver | 21% | 6.2 | 1.2 | 60 at 20 µs |
| Garbage collection and other | 5% | 1.6 | 0 | |
| **Node** | | **30** | **11.6** | |

The target of 17.6 ms is 1.5 times that floor. Outside the onion the measured time is 2 to 5 times the floor, mainly because a node works in bursts of some hundred microseconds on caches that other
processes have emptied. On a saturated host X25519 takes a fifth to a quarter of all CPU time, probably because two threads of one core share its multiplier.

### Kept

Variants ran at the same time on five shared cores, with 20 to 32 nodes each. Two runs of one build differ by up to 2%, mostly through the cells that the measured nodes happen to mix, so the counts are the better evidence.

| Change | Commit | Own gain | Price |
|---|---|---|---|
| Ten polling loops share one timer event | `62ccba88` | 1.7%, and 10 wake-ups a second | |
| A tick that only paces cells skips the rest of the core | `059f7f36` | 3%, of which 1% from fewer cells in that run | |
| Huge pages for the code and the initial heap | `d2121cda` | About 2% each | 1 MiB, and all code is resident |
| Reused buffers and ciphers for datagrams | `76fdc5ae` | 1%, and 300 allocations a second | |
| All of the above, with the next two | | 6 and 7% in two runs, less than their sum | |
| One acknowledgment per first hop and 16 rounds | `51f6f5aa` | 11 packets a second become 2, by calculation | A late round counts after 19 s instead of 2 |
| A child's cells share a jumbo datagram | `67fbdb17` | About 5 packets a second, by calculation | Needs an MTU above 11,000 |
| One key agreement per first hop and 64 rounds | `43fab2fe` | 14% of X25519's samples, or 1.9% of a node. The totals did not differ | A desk's memory opens its last first layers |
| Mixed headers written once a second | `329368bb` | 14 wake-ups a second, and 1 to 2% | A kill loses the last second of them |
| No TCP acknowledgment at a read | `520d90ba` | 232 segments a second become 216, with the API's and the directories' | |
| **Cells before links** | `fe90c6fc` | See below | Frames wait up to 200 ms on a saturated host |

All nodes of a host handle a round's gossip at once, and the driver read its links before it sent due cells. It now leaves them unread while cells are due within the duration of a recent read.
With 28 nodes on one core and no stride, 16 runs of each build had a mean of 0.56 and 0.26 late cells a second, and a slot extension of 76 and 37 ms. With 25 nodes there was no clear difference.

### Tried or considered, and not kept

| Option | Result |
|---|---|
| `O_DIRECT` for the log | 0.6% better in one run, and 5% worse in another |
| `GOMAXPROCS=1`, as a bound on what threads cost | 3% |
| Scheduler slices of 0.1 or 0.3 ms, so that cells wait less | A quarter more context switches, and no fewer late cells |
| No quick acknowledgments on every link at every poll | 6 segments fewer than the kept form, for 4% more CPU time |
| Other groups: FourQ, P-256, and voi's Edwards form | 32, 40 and 26 µs against 26 |
| Stored pair keys | Not built. Pools now last 256 rounds, so a relay has few peers. Their derivation is 0.1% of the profile among 1,000 |
| Keeping the agreements of unused stems | Not built. It would halve the seals, but a busy sender's CPU time would show. A constant refill that covers a tip in every round saves only a fifth of them |
| Polling slowly between a round's bursts | Not built: about 8 wake-ups a second, for 15 ms of latency |

**Wrong guesses.** I expected the stripes to save 15%, as in the study. They replace 50 frames a second by about 22 ticks that wait for the uplink, and by more syncs, and the ratio did not fall.
I also expected the merged timers to save twice as much.

### 1,000 processes

Each cell is one run of `one-machine-dropping.toml` on 32 cores whose memory had been touched before: the median and p99 in seconds, and in parentheses the core-seconds that the hypervisor withheld.
The last three rows ran without `require_recovery`, which only prolongs the drain. No run lost, repeated or corrupted a delivery.

| Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before the stripes | 8.0, 27.5 (96) | 5.9, 22.0 (4) | 5.1, 17.6 (5) |
| `4fc9244e` | 11.7, 37 (1,549) | 29.9, 100 (1,848) | 8.5, 27.8 (232) |
| That with cells before links | 15.2, 49 (1,944) | 12.9, 52 (835) | 4.3, 21.6 (189) |
| `fe90c6fc`, whose stripes also yield to cells | 4.2, 14.6 (3) | 4.1, 11.5 (13) | |

Cover takes 15 to 17 cores and the load 24 to 30. **What stands in the way** is 12 root cells and 6 whole stems per second at each desk, 70 wake-ups of the loop, and gossip that all nodes of a host do at once.
The next steps are fewer checkpoints and control frames, vector X25519 from a library, and a limit on a desk's sustained tips, with which a stock of stems could be refilled at half the rate.

## Eighth pass: 0.85, and why not 0.65

**The aim of 0.65 is missed again.** These are three alternating runs of 30 s on a machine of its own. `32163ea6` also has the fewer frames and checkpoints, and the shorter slots.
Other tenants of its host disturbed the first and the third run, most of all those of d30afc45. **So the second pair is the best evidence, and the ratio is about 0.85.** The 0.69 below is that disturbance.

| % of a core | d30afc45 | `32163ea6` | Ratio of the medians | Of the second pair |
|---|---|---|---|---|
| 200 tips/s, 32 nodes on 8 cores | 3.40, 3.05, 4.23 | 3.34, 2.56, 2.94 | 0.86 | 0.84 |
| 200 tips/s, 128 nodes on 32 cores | 4.51, 3.02, 4.08 | 3.15, 2.57, 2.82 | 0.69 | 0.85 |
| No tips, at the full pace | 1.38, 0.97, 1.23 | 1.53, 1.42, 1.63 | 1.24 | 1.46 |
| Seconds that the virtual cores waited for the host | 414, 29, 849 | 27, 15, 107 | | |
| Wake-ups; frames; cells a second, among 32 | 233; 102; 11 | 153; 52; 36 | | |
| Release to 99% among 128: p50, s | 0.50 to 0.56 | 0.71 to 0.72 | | |

With 20% withholding and 10% offline, three rounds of `bench/compare` with 32 s each gave 0.97, 0.88 and 0.79 of the default GossipSub mesh's CPU time, and 5.6, 4.4 and 4.8 times that of its cheapest settings.
A delivery then took 161 to 203 µs, which is more than without faults. That excess was not profiled.

### Two errors of measurement

- **The wake-ups were not 21%.** `perf record -p` reprograms its timer at every context switch, and charges that to the switch. Go's scheduler and monitor thread had 17% in such a profile, and 10% in one of `perf record -C`.
  X25519 rose from 11 to 15%, and to 20% with uplinks of 200 Mbit/s. So wake-ups, my main lead, had half of the room that I expected.
- **Separate networks differed by up to 8%,** through their layouts, so the earlier passes could not see a gain of 1%. The variants now ran in one network of 64 nodes on five cores, alternating by index.
  A regression removed each node's cells, frames and bytes, which leaves a standard error of about 0.5% for each variant. They need equally many processes: a copy of one binary cost 3% more in 16 processes than in 48.

### Kept

Each gain is from one such run of 25 s, against the commit before. They add up to about 8%, and the other changes since `fe90c6fc` were not timed apart.

| Change | Commit | Own gain | Price |
|---|---|---|---|
| The loop runs the log's timers, preallocated space outlasts a round, and a tick that only paces gossip skips the core | `16b3d512` | 2.1%, and 6 wake-ups a second | |
| Reused buffers for datagrams. An order of evaluation had made the earlier reuse return nil | `1317f757` | 2.6% with the next, and 390 kB of allocations a second | |
| A small table of the latest keys answers offers | `b6a2aee3` | In the profile, 2.1% became 1.1% | 48 kB |
| Streams without base64 for the Go client, and a tick that waits up to 5 ms for the next cells | `51b57d7c`, `54796e89` | 2.4% together, and 7 wake-ups | A second form of the stream. d30afc45's reader has only the first |
| A poll waits up to a third of its interval for a tick | `54796e89` | 0.8% | Up to 8 ms for some frames |
| Large commits bypass the page cache | `d7dc4228` | 0.8 and 0.7%, on memory that was used before | History beyond the tail comes from the disk. A catch-up kept its 9,800 tips a second |

The last one is meant for fresh virtual machines. In one profile, 5.9% of a node went into the first use of the log's cached pages, and a direct write takes none. I could not produce that state at will, so that gain is not measured.
Earlier passes lost with `O_DIRECT`. It gains only with one write per commit: with writes of 128 KiB it was no better than the cache.

`BenchmarkSenderTiming` found no leak in 589 trees afterwards. The tip's slope in the building tick was -8 ± 12 µs. One control missed its planted leak while a compiler shared its cores, and found it when it ran alone.

### Tried, and not kept

These were patches of a few lines, or settings, and have no commit.

| Option | Result |
|---|---|
| `GOMAXPROCS` of 5, 4 or 3 | +0.8, +0.3 and -0.7%. One processor gained 7% before this pass, but lets peers time the disk |
| Profile-guided optimization | +1.0%, with 1,400 more allocations a second |
| AES-GCM for datagrams | Their share of the profile went from 6.1 to 5.9% |
| Huge pages for the read-only data; `GOGC=300` | +0.5%; +0.4% |
| `POSIX_FADV_DONTNEED` after a commit | -0.9% in one run, and 0.7 more points of the profile in two |
| Syncing the index after 1.25 s, which a busy log would never reach | Not timed. It breaks the promise that damage is recognized 1 s after a commit |
| A wake-up on input instead of idle polls | Not built. A trace had 17 polls a second without a tick, and about as many lone arrivals |

### The onion keeps its format

A round takes 70 seals, and cover uses about 30 of them. The rest hides the tip and the number of copies. The gains below are calculated, as shares of a node.

| Option | Gain | Why not |
|---|---|---|
| One ephemeral key for several stems or layers | Up to 3% | A relay sees the key of its child, so two colluders would link their cells across an honest relay. Only twins may share one, which saves 2 of 70 keys |
| Each relay derives its child's ephemeral key, as in Sphinx | 0 to 1.5% | The relays pay most of what the sender saves, and the additive form would be our own construction |
| Tables for the relays of a pool | None | A pool has 4,000 relays, so a sender seldom meets one twice. A benchmark of 32 nodes would show a false gain |
| A stock of the layers from 8 on, refilled in every second or fourth round | 2 or 3% | The refill bounds a desk's sustained tips, and a stock goes stale with each bitmap and pool |
| A stock of single agreements for each group | 4% | The same bound, and the stock takes 1,150 agreements for each new set of pools |
| Decoys whose second header is only a random point | 1% | Relays would have to count invalid cells as mixed |
| The body as the header's associated data, instead of its SHA-256 | 0.7% | Too small for a change of the format |
| Batched inversion | 2% | Both libraries invert inside their calls |

### What stands in the way

These are approximate shares in a profile of `51b57d7c` among 64 nodes with uplinks of 200 Mbit/s, at 2.1% of a core. The default of 20 Mbit/s costs about a sixth more, for the ticks and frames of its pacing.

| Work | Share |
|---|---|
| X25519 | 20% |
| The onion's bodies | 4% |
| Datagrams, with the kernel | 12% |
| TCP, TLS, parsing and hashing | 15% |
| Gossip, inbox and the rest of the core | 12% |
| Disk | 8% |
| API stream | 5% |
| Scheduler and monitor thread | 8% |
| Garbage collection | 5% |
| Polling and other | 11% |

Cover alone takes about half of a loaded node, and 0.47 of what d30afc45 takes under load. So 0.65 needs fewer root cells or layers, or X25519 on AVX-512 from a library, which gained 9.5% in the sixth pass.
Outside X25519, no function has 5%.
