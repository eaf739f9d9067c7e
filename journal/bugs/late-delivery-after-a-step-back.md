# Accepted tips arrived late after all clocks had stepped back

Found by the random fault schedule 21002458. The running peers' clocks step back by 120 s, and the network of 9 restarts under heavy churn. Nine tips then missed the deadline of P1, the first by 42 s.

**Cause.** Two peers were down at the step, and kept the true time. With two more offline, only 5 of 9 relays had the network's time, which is too few for a step. A node without network time made no links, and so received nothing.

**Fixed.** A node that has had a majority but no network time for 5 s links anyway. Its inbox takes the time of the newest checkpoint, so [its own clock dates no entry](fast-clock-dates-log-in-future.md). It still neither sends nor relays cells.
The schedule `late-delivery-after-all-clocks-step-back` failed on 2 of 9 seeds, and now fails on none. It has run only in the simulator.
