# A fake load lets a series of single tips name its desk

**This bug is open.**

**Cause.** A single tip needs no window if [20 other tips](../linkable-tips.md) have appeared since its desk's last one. Colluders can send those themselves, and then ignore them.
In a quiet network, the times of the remaining tips link them. Each has a whole burst of trees without a merge, so their evidence adds up beyond the tree limit.
[The results](../../docs/results.md#linked-tips) have the named shares. An honest monitor stops colluders that drop every first hop. Partial drops were not measured.

**Narrowed.** With raised bursts, 6.9% of the series of 5 were named among 1,000 peers and 16% among 2,000, and 36% of the series of 12. A desk's raised bursts now share one tree limit at any load.
The series of 5 then gave 0.3% at both sizes, and the p99 of `turn` rose by under 0.1 s. Bursts of the usual three trees remain, and name 5.7% of the series of 12.

**Possible fix.** A desk could count all of its recent trees toward the tree limit, whatever the load. Most tips of the busiest desks would then take a window, which doubled the p99 of `peak.toml`.
Desks with a raised tree rate could be exempt, because they are known to be busy.

**Test.** `TestSeriesOfTipsKeepsTheTreeLimitUnderAFakeLoad` is expected to fail for those. `scenarios/anonymity/spaced-series.toml` measures the effect.
