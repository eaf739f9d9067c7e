# Pacing cells for short queues

**Problem.** A relay sent its cells in groups of eight, to save wake-ups. That is 50 kB at the speed of its network card. A policer, or a
router with a short queue, passes the start of such a burst and drops the rest. Parity does not help, because whole cells are lost, and
a receiver that has no fragment asks for no repair. The simulator's uplinks have long queues, so it never showed this.

**Method.** `treecast-lab cost --nodes 20 --rate 20` ran in a network namespace with an MTU of 1,500 and no segmentation offload. An `htb`
class of 20 Mbit/s with a `bfifo` shaped each node's datagrams, and no TCP traffic. Without the shaper a node mixes 39 cells a second. A loss
compounds over the layers, so that rate falls faster than the share of cells that survive one hop. Each figure is one run, and the CPU
times are from simultaneous runs at 200 tips/s without the shaper.

| Cells per group | Mixed per second, queue of 32 kB | Queue of 16 kB | Share of a core |
|---|---|---|---|
| 8 | 17.0 | 9.4 | 2.90% |
| 4 | 29.1 | 16.2 | 2.99% |
| 2 | 33.0 | 29.7 | 3.04% |

**Decision.** A group has the cells that occupy the configured uplink for 6 ms, from 2 at the default of 20 Mbit/s to 8 from about
70 Mbit/s. Availability ranks above CPU time, so a default desk pays 5%, and a desk with a faster setting pays nothing.

The last cells of a batch now leave up to 11 ms later, and the last root cell 30 ms later. Among 1,000 simulated peers, with one seed,
that cost no latency: the p50 and p99 went from 3.19 and 5.69 s to 3.19 and 5.54 s in `peak.toml`, and from 5.10 and 11.25 s to 5.08
and 9.28 s in `long-round-trips.toml`. The simulator takes 5 to 6% more CPU time.

**What remains.** Cells are still lost behind both queues. The likely cause is a batch that needs more than its slot at 20 Mbit/s, which is
sent faster to fit. That was not traced.

| Not taken | Why |
|---|---|
| `SO_TXTIME` or `SO_MAX_PACING_RATE`, which need no wake-up | They work only with the `fq` queue discipline, which a desk cannot assume |
| Not reading the links at a wake-up that only sends a group | 3.06 to 3.08% of a core: the saved reads come back as wake-ups of their own |
| Groups that adapt to loss | A lying child could then shape a relay's timing |
