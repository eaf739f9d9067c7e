# Gossip's overhead and latency

## Problem

Ingress must stay within 1.3 bytes per payload byte, and ten layers of cells take 0.16 to 0.20 of that. Gossip took 1.15.

All figures are single simulator runs of 1,000 peers on the network of `peak.toml`: 200 tips/s of 4,096 bytes for 15 s,
20% dropping. The tree is `1,2` with pools of 500, so that cells cost little and a leaf releases few tips, as in a large
network. *Spread* is the time from a tip's first delivery to 99% of the peers, from a temporary print in the checker.

## Where the bytes go

Bytes per body received, from `treecast-lab sim --counters`. The floor is one copy in full segments and nothing else.

| Cause | Before | After | Floor |
|---|---|---|---|
| Payload | 4,096 | 4,096 | 4,096 |
| Envelope: tag, signature, hour, sequence | 105 | 105 | 105 |
| TLS, TCP and IP headers | 224 | 197 | 151 |
| TCP acknowledgments, of an upload that also feeds the droppers | 141 | 122 | 97 |
| Short IDs | 114 | 91 | |
| Statuses, requests and run headers | 35 | 31 | |
| Probes, handshakes and bitmaps | 12 | 12 | |
| Total per payload byte | 1.154 | 1.136 | 1.086 |
| Frames | 0.98 | 0.61 | |

We aimed at 1.08, which is below the floor. With colluders that relay, the total fell from 1.143 to 1.126. With 200-byte
tips it fell from 599 to 530 bytes, beside about 650 bytes of cells.

## Announcing

Each row adds to the one above, unless it says otherwise.

| Change | Bytes | Frames | Spread p50, p99, ms | Kept |
|---|---|---|---|---|
| Every link announces everything every 200 ms | 4,727 | 0.98 | 1,060, 1,235 | |
| Both sides skip what the other has announced; announcements join requests and replies | 4,649 | 0.71 | 1,000, 1,175 | The second part |
| Acknowledgements and skips wait up to 500 ms for a frame | 4,643 | 0.67 | 990, 1,185 | Yes |
| An interval of 300 ms | 4,630 | 0.59 | 1,040, 1,235 | Yes |
| Only the dialer skips | 4,654 | 0.61 | 1,045, 1,235 | Yes |
| The 300 ms row, and a quiet link announces at once | 4,631 | 0.61 | 1,010, 1,190 | No: it marks the leaves more sharply |
| The kept design, and no announcement of its own while the uplink has a backlog of 30 ms | 4,652 | 0.60 | 1,035, 1,225 | No gain |
| The kept design, and a request window of 12 instead of 48 | 4,653 | 0.60 | 1,035, 1,220 | No gain |

With 6,000 peers the spread was 1,205 and 1,360 ms before, and 1,215 and 1,395 ms after, at 1.01 and 0.63 frames.

With pools of 24, skipping on both sides saved 43 bytes by itself, and joining other frames 16 bytes and 15% of the frames.
An interval of 400 ms instead of 300 saved 13 bytes and cost 90 ms.

**Why only the dialer skips.** A skip does not say which message it stands for. A node closes an outbound link that
announces too little, and that test would have had to accept skips, which anyone can send. So outbound neighbors still
announce everything, at 24 bytes per delivery.

**Not built.** IDs of 48 bits would save 23 bytes, and each desk would lose a tip every six weeks of peak load. Naming a
message by the receiver's own position would save about 17 bytes, and needs 2 KiB per link.

We expected a slow uplink to be the avoidable part of the tail. With pools of 24, the p99 was 1,600 ms, 1,595 without
loss, 1,415 without uplink limits and 1,215 without both. But all leaves release at the same moment of a round, so a
second's tips arrive in one burst, and neither rule above for spreading the requests shortened it.

On `one-shot.toml --peers 1000` the adversary named 0.3% of 2,000 senders both before and after.

## Pull against partial push

Commit `2a1a403` pushes a new message, unrequested, to outbound neighbors while at most one neighbor has offered it.

| Pushed to | Ingress per payload byte, cells included | Duplicates per delivery | Spread p50, p99, ms |
|---|---|---|---|
| No neighbor | 1.16 | 0.0001 | 1,045, 1,235 |
| 1 | 1.40 | 0.23 | 1,025, 1,170 |
| 2 | 1.73 | 0.53 | 1,035, 1,205 |

Pure pull stays. One push alone exceeds the byte budget, for 65 ms.

## Round and slot lengths

The default ten-layer tree on the same network, with colluders that relay and 16 tips/s of 200 bytes for 25 s. Cells are
the idle traffic, apart from about 0.04 Mbit/s of probes and keepalives.

| `round_ms` | `slot_ms` | Cells, Mbit/s | Cells per payload byte at peak | Submit to 99%: p50, p99, s | Late cells per million |
|---|---|---|---|---|---|
| 500 | 450 | 2.07 | 0.32 | 5.9, 6.3 | 1 |
| **1,000** | **450** | 1.05 | 0.16 | 6.2, 6.7 | 0 |
| 1,250 | 450 | 0.85 | 0.13 | 6.3, 7.3 | 114 |
| 2,000 | 450 | 0.52 | 0.08 | 6.7, 8.2 | 0 |
| 1,000 | 350 | 1.05 | 0.16 | 5.2, 5.7 | 19 |
| 1,000 | 600 | 1.05 | 0.16 | 7.7, 8.3 | 0 |

The round sets the bytes, and the slot the latency: 100 ms of slot cost a second and no bytes. These runs have almost no
gossip on the uplinks, so they do not show how short a slot may be at peak.

## Bitmaps

A bitmap of 50,000 members every 2 s is 16 bytes per delivery at peak, so it travels as a delta. At 3,000 members a delta
averaged about 210 bytes of a full 453, most of it the signature.
