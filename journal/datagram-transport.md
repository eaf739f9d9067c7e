# Datagram transport

## Problem

A node sends about 20 cells a second, of 4.3 to 5.2 KB, nearly always to a peer that it has not contacted for many
minutes. A cell must arrive within its slot: 400 ms, of which 150 ms are the guard. Round trips take 30 to 160 ms, 2%
loss must cost little, and cover traffic has a budget of 1.2 Mbit/s each way.

Times are from a shared AMD EPYC virtual machine, on loopback, with other load present. Loss figures are computed for
independent loss; no real lossy path was measured.

## Loss: erasure coding or retransmission

A cell is 4 datagrams. Computed cell loss per hop, and over a path of six hops:

| Datagram loss | No parity | 1 parity (+25% bytes) | 2 parity (+50% bytes) |
|---|---|---|---|
| 0.5% | 2.0% / 11% | 0.025% / 0.15% | 0.0002% / 0.001% |
| 2% | 7.8% / 38% | 0.38% / 2.3% | 0.015% / 0.09% |
| 5% | 19% / 71% | 2.3% / 13% | 0.22% / 1.3% |

Retransmission would cost only the lost 2% and an acknowledgment per cell. It was not built at first, for three reasons. A retry
needs a further round trip, up to 160 ms, in each of six slots, which adds about a second to every attempt. The sender
needs a timer and a copy per cell. And an acknowledgment is a per-cell signal from child to parent, which tells an
adversarial parent whether and when each child was up.

**Choice:** Reed-Solomon with one parity fragment, as a roster parameter. Its weakness is burst loss, since a cell's
datagrams are sent back to back.

## Retransmission, built

Cover later became the margin of the ingress target, so the other side was built after all (`4577e77`). Two of the three
objections fell: a receiver asks only for what is missing, so a complete cell causes no feedback, and the sender needs no
timer. The request goes twice, because a slot has no time for a second round.

The real sealer and opener, 200,000 cells of 4,800 bytes per row, independent loss, round trips of 30 to 160 ms, and both
ends polling every 50 ms: `go test ./internal/host/datagram -run '^$' -bench LossRecovery -benchtime 200000x`.

| Design | Loss | Bytes per cell byte | µs per cell, both ends | Cells missing after 150 ms | 250 ms | 350 ms |
|---|---|---|---|---|---|---|
| Parity | 0.5% | 1.315 | 15 | 0.026% | the same | the same |
| | 2% | 1.315 | 18 | 0.38% | | |
| | 5% | 1.315 | 14 | 2.3% | | |
| Repair | 0.5% | 1.063 | 13 | 1.5% | 0.53% | 0 |
| | 2% | 1.095 | 14 | 6.0% | 2.0% | 0.017% |
| | 5% | 1.154 | 13 | 14% | 5.0% | 0.27% |
| Both | 0.5% | 1.315 | 19 | 0.022% | 0.008% | 0 |
| | 2% | 1.317 | 21 | 0.30% | 0.11% | 0.0005% |
| | 5% | 1.327 | 20 | 1.8% | 0.62% | 0.037% |

The times are from a loaded machine, and leave out the sockets. Repair alone needs a guard of about 350 ms to lose no more
than parity does with 150. Its cells are sent a fifth sooner, so its slot is 520 ms against 360.

`peak.toml` at commit c6e4855 with 2,000 peers and 100 broadcasts/s from uniform senders, one seed. None broke a promise.

| Loss | Design | Slot, guard, ms | Late cells | Submit to 99%: p50, p99, s | Ingress per payload byte |
|---|---|---|---|---|---|
| 0.5% | Both | 360, 150 | 0.005% | 5.75, 7.47 | 1.45 |
| | Repair | 360, 150 | 0.40% | 5.78, 8.63 | 1.38 |
| | Repair | 520, 350 | 0.00% | 7.38, 9.67 | 1.39 |
| 2% | Both | 360, 150 | 0.09% | 5.96, 8.71 | 1.45 |
| | Repair | 360, 150 | 1.6% | 6.05, 10.47 | 1.38 |
| | Repair | 520, 350 | 0.00% | 7.56, 10.31 | 1.40 |
| 5% | Both | 360, 150 | 0.48% | 6.46, 10.45 | 1.44 |
| | Repair | 360, 150 | 3.6% | 6.70, 13.84 | 1.40 |
| | Repair | 520, 350 | 0.00% | 8.04, 11.93 | 1.41 |

**Choice:** both, which adds no bytes without loss. Repair alone saves 0.07 of ingress at this rate, so about half of that at
200/s, for 1.2 s of p99 and more failed attempts, each of which adds exposure. It stays available as `parity_fragments = 0`.

## Keys: a handshake or static keys

| Option | Cost per cell for a new peer | Extra round trips | Forward secrecy |
|---|---|---|---|
| TLS 1.3 over TCP | 0.8 ms for both ends, from an earlier benchmark | 2 | Yes |
| An ephemeral X25519 key per packet, plus the static one | 3 multiplications to send and 2 to receive, computed | 0 | Sender only |
| Static-static X25519 | 48 µs at each end, once per peer; then 5 µs to seal and 6 µs to open | 0 | No |

**Choice:** static keys. The layer exists to authenticate the parent, so that its cells can be bounded; the cell has its
own encryption. The cache holds the two derived 16-byte keys, not expanded ciphers: 1.8 MB for 50,000 peers.

Nonces are random because a counter would have to survive restarts and restored disks under a key that never changes.
One 11-byte random value per packet serves as both the nonce and the reassembly ID, which brings the overhead to 34
bytes per datagram, and lets the receiver discard unneeded parity without decrypting it. After 2^28 packets in one
direction of one pair, the probability of a repeat is 2^-33.

## System calls and wake-ups

Microseconds per round trip, three alternating runs each. Each change affects only its own benchmark.

| Change | GOMAXPROCS | Without | With |
|---|---|---|---|
| Cell: `UDP_SEGMENT` and `UDP_GRO` in place of five sends and five reads | 1 | 105, 103, 99 | 43, 45, 46 |
| | 2 | 166, 186, 191 | 121, 106, 127 |
| Small frame: write in the caller in place of starting a writer goroutine | 1 | 26.5, 25.1, 25.9 | 24.5, 23.9, 24.1 |
| | 2 | 85, 84, 91 | 75, 67, 72 |

Both are kept. The direct write gains less than expected. The larger effect is the number of threads: the same round
trip takes three times as long with two, presumably from waking the idle thread. These are wall times, not CPU times.
A body adds about 88 µs at each receiver, against 12 µs for a whole small frame, so signature checks, not the transport,
set the cost of a delivery.

## Smaller decisions

- The Reed-Solomon library's cache of inverted matrices is off, because a peer could grow it by choosing loss patterns.
  A repair costs 2.6 µs without it.
- That library builds a 32 MiB table on processors for which it has no SIMD code, such as x86-64 without SSSE3. This is
  from reading its source; the memory budget does not hold there.
- At the limit of inbound handshakes the oldest is aborted. Refusing the newest would let 64 idle connections every 3 s
  keep all members out.
