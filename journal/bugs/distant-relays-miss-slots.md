# Distant relays miss their slots

**Situation.** Four of 24 real relays have a round trip of 360 ms to the others, with the slots of a large network. At d30afc45, 20 to 26% of their cells were late, and the status blamed their port.
The reproduction demands under 5%.

**Today.** Each of the four warns `relay_too_distant`, no other relay does, and the monitor leaves them out. From then on, only its probes go to them.
`TestDistantRelaysGetNoTreesAndLearnTheCause` checks that. **The limit of 5% is still missed.**

| Run of 60 s, from 10 s after the nodes are ready | Late cells, as a share of four near relays' cells | One relay was left out in |
|---|---|---|
| 48ae8b6c | 4.2%, which is 118 of the 132 that reached the four, and none elsewhere | 28 of 30 samples |
| b0a82aa8, two networks on two cores | 13% and 19% | 27 of 30 samples |

In the simulator, with a warm-up of 30 s, all late cells arrived while the relays were left out. They were 4.9% by the same measure.

**Cause.** One way takes 180 ms and a slot has 100. The [extension](../../docs/monitor.md#elastic-slots) follows only a delay that more than the fault bound of the relays report,
and the monitor finds the others by their losses, which takes some seconds.

**Options, none of them built.**

- Extend the slots for the farthest relays in use. That adds about 100 ms to each of 12 layers for every tip, and colluders can claim any distance.
- Leave out a relay whose own report exceeds the slot, as for an overloaded one, and stop probing it. The report is an extrapolated tail, so its threshold must first be measured against the farthest honest relays.

**Also open.** A relay becomes a standby only 300 ms beyond the median round trip. One between that and the slot's limit stays in the bitmap for good, beside the droppers and the offline relays.
