# After a stall, a leader on a thin uplink caused the next one

**Found** while tracing [stalls on uplinks of 3 Mbit/s](unanalyzed-stalls.md). The directories listed about 5 tips a second for minutes after the load had ended, and held an election every few seconds.

**Cause.** A leader sends fingerprints instead of bodies only under load, which it measured by the entries that it had recently applied. After a stall of 3 s that was none.
It then repeated the whole uncommitted window with bodies to every follower, and its heartbeats waited behind those copies until it lost its term.

**Fix.** The entries that are yet to be sent count as load too.

**Test.** `TestRepeatedAppendsFitIntoAThinUplinkAfterAStall`. In two seeds of that schedule, the p99 from submission to delivery fell from 401 and 272 s to 247 and 177 s.

**Cost.** A burst on an idle chain is abbreviated before gossip has carried it, so a follower may need a round trip for the bodies.
