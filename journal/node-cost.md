# The CPU cost of a delivery

**Problem.** A delivery should cost at most a fifth of GossipSub's, which takes about 900 µs on the benchmark machine.
The [baseline](baseline.md) needed 26 of 32 cores for 300 nodes. A profile showed signatures at 23%, the Go runtime's
monitor thread at 19%, and 1,000 context switches per node and second. `docs/performance.md` has the roofline and the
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
  delivery, or 8% of the idle cost. Not built.
- **The extra read that returns EAGAIN** cannot be skipped through `syscall.RawConn`, which resets readiness on every
  call. All socket reads together are 3% of the profile. Not built.
- **The log** is 4% of the profile on a disk, so the commit interval and the index write stay. On tmpfs it is 13%,
  because every page is new to the virtual machine.

## What remains

A ratio of 0.1 needs about 90 µs. Public-key operations alone take 59 µs under load, and sockets and wake-ups 47. A
broadcast without a channel could use a hash as its tag and need no signature, which would save a fifth. But it would
then differ visibly from the first message of a channel, so it needs an anonymity analysis first.
