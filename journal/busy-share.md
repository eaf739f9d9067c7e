# One signal for a lack of CPU time

The rules are in [the protocol](../docs/protocol.md#busy-hosts). They replace the chain of [the stride](elastic-slots.md#the-stride) and [the hosts' share](saturated-hosts.md).

## Problem

[On real machines](real-machines.md), 8,000 nodes had a p99 of 7.7 s because slow hosts lost 1.4% of the cells, and the slots never followed. 16,000 nodes refused tips 35 s too late, and broke P1 and P5.

**Invariant.** The network keeps the busy share of its median relay at 0.6 or less, and slower relays do no work for others.
