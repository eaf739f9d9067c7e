# After a pause of 7 s, a desk refused tips for the rate at 60% load

An independent test of the clients found that [the limiter's fix](short-stall-counts-as-overload.md) did not cover the meter.

**Cause.** A sample at the resumption separated the pause from its backlog, which then counted as the load of 4 s.

**Fix.** That sample waits for 3 s. Discarding the samples was rejected, because a node that stalls repeatedly would never measure an overload.

**Tests.** `TestBacklogOfAPauseIsNoOverload` and `clients/short_pause_counts_as_overload`.
