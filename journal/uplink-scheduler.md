# Strict priorities on each uplink, and requests that follow spare upload

The rules are in [the protocol](../docs/protocol.md#gossip). Figures are single simulator runs unless stated.

## Problem

At d30afc45, `morning-return.toml` broke P1 at the ordinary peak: a quarter of 80 desks return after 60 s, and seed 40417 had 7,524 late deliveries.
A trace of the bodies that each node served showed three causes.

1. **The first neighbor to offer a tip served it.** Relays have tips first, so each uploaded 330 to 390 new tips a second of the about 450 that its uplink carries.
   The desks behind NAT, half of all, uploaded 20. Only relays keep history, and it got 50 to 95 bodies a second from each.
2. **A link answered in order.** A request for history, which waits for spare upload, held up the later requests for new tips. Those timed out, and the link was penalized.
3. **The late tips were the newest of the history.** A tip that is listed just before a desk returns is accepted just after, and is due 30 s later. Oldest first, it came last.
   I found this only among 1,000 peers, after the first two fixes had hidden it among 80. Every late delivery had the same deadline, which should have told me at once.

## Changes

The scheduler and the balancing were built together, and not measured apart. The table's scenario is the mass return with an outage of 30 s.

| Version | Release to 99%: p50, p99 | Timeouts | Frames | New tips per second from a desk behind NAT |
|---|---|---|---|---|
| Before | 2.74, 7.75 s | 19,330 | 520,218 | 0 to 33 |
| A queue for history, reported loads, and turns of one body | 1.75, 2.89 s | 2,756 | 868,774 | 28 to 156 |
| **Turns of 16 bodies, served when the uplink is nearly empty** (65f56f81) | 1.66, 2.70 s | 8,250 | 522,311 | |

| Further change | Scenario | Without | With |
|---|---|---|---|
| The last 10 s of a long history first | The mass return among 1,000 peers with the default tree | 82,797 late | 0 late |
| That from 1,024 tips on, also for positions that the history has opened already | `overload-starves-history.toml`, with the next row | 1 of 12 seeds late | 0 of 12 |
| A history window that allows for the wait at a saturated neighbor | The same | 3 of 12 | 1 of 12 |
| A quarter of the uplink for tips while cells alone fill it | `overload-delays-answers.toml`, 4 seeds | 4 break P1 or leave tips unanswered | Only late answers |

**Priorities are strict for a second, and then have floors.** Pure priorities failed twice. In an overload, history starved for the 30 s in which the first backlog drained, although it consists of accepted tips and
the new ones carry no promise yet. Where cover alone exceeded the uplinks, gossip got one body a second, and one run never recovered.

That quarter first existed only in the node. Once cells were paced evenly, they kept the router full, TCP got nothing, and none of four seeds of that scenario recovered. Cells now pause for it, and all four do.

**Directory messages and new checkpoints do not wait at all.** Queuing them behind cells would halt the chain at a directory whose `upload_mbit_s` is below its packets. They have their own windows, and at most 30 ms of tips are ahead of them.

**Gossip no longer exceeds `upload_mbit_s`.** It used to while no cells were due, and left the real rate to TCP. That queue is what delayed everything else.

## Real TCP

A socket keeps at most 16 KiB unsent, and the transport reports a link that takes no more. `TestOverloadOfThinUplinksIsRefused` shapes 12 relays to 5 Mbit/s with a queue of 200 ms, and submits 220 large tips a second.
With the right `upload_mbit_s`, the shapers dropped no packet in two runs. With four times that, they dropped up to 1,200 each, about 2%, and the promises still held.

A node does not measure its real rate. A desk that does not relay keeps the default of 20 Mbit/s, so on a thin line it reports too low a load, and only its neighbors' timeouts protect its cells.
A rate that follows TCP's round trips was not built, because jitter on a shared host would lower the rate of every node.

## Latency

From the release to 99%, with 20% dropping and 10% offline, the network of `peak.toml`, a one-layer tree, rounds of 925 ms and 200 tips a second for about 3 s. The p50 includes about 0.17 s of the log's group commit.

| 4,000 peers, seed 2 | p50, p99 | Duplicates | Frames per delivery | Timeouts |
|---|---|---|---|---|
| Before | 1.07, 1.20 s | 0.8% | 0.62 | 1,901 |
| No offers while requests wait for over 40 ms | 1.01, 1.11 s | 0.7% | 0.63 | 421 |
| **That, and pushes to a quarter** (80fdc139) | 0.92, 1.02 s | 2.5% | 0.69 | 320 |
| That, and announcements every 200 ms | 0.89, 1.01 s | 2.7% | 0.86 | 346 |
| Seed 1: only pushes to a quarter | 0.94, 1.03 s | 2.5% | 0.72 | 1,127 |
| Seed 1: only pushes to a half | 0.88, 0.97 s | 7.3% | 0.84 | 732 |
| Seed 1: only announcements every 150 ms | 0.94, 1.05 s | 0.8% | 0.91 | 812 |

Among 2,000 peers, wider pushes gained nothing, and neither did an announcement as soon as 16 or 32 offers wait, which took up to 60% more frames. With the default tree there, both kept changes gave 1.03 and 1.29 s instead of 1.10 and 1.46.
A lying neighbor can now cause 8 useless pushes a second instead of 4.

**The aim of 0.65 s is out of reach of such settings.** Among 2,000 peers the p50 was 0.92 s, 0.83 s with unlimited uplinks, 0.81 s without loss, and 0.72 s with both.
What remains is the commit, and two rounds of offer, request and reply. Only subscriptions, which push every tip, remove those.

## What failed

**A longer stride while cells take over 60% of the relays' uplinks** (5c2c45e0, reverted). Among 1,000 peers on 4 Mbit/s, the median latency was 39 s instead of 46. A batch misses its slot on such an uplink however rare it is.
