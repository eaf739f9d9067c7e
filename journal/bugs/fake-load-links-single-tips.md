# A fake load lets a series of single tips name its desk

**This bug is open.**

**Cause.** A single tip needs no window if [20 other tips](../linkable-tips.md) have appeared since its desk's last one. Colluders can send those themselves, and then ignore them.
In a quiet network, the times of the remaining tips link them. Each has a whole burst of trees without a merge, so their evidence adds up beyond the tree limit.
[The results](../../docs/results.md#linked-tips) have the named shares: up to 16% for 5 tips, and 36% for 12. An honest monitor stops colluders that drop every first hop. Partial drops were not measured.

**Possible fix.** A desk could count all of its recent trees toward the tree limit, whatever the load. Most tips of the busiest desks would then take a window, which doubled the p99 of `peak.toml`.
Desks with a raised tree rate could be exempt, because they are known to be busy.

**Test.** `TestSeriesOfTipsKeepsTheTreeLimitUnderAFakeLoad` is expected to fail. `scenarios/anonymity/spaced-series.toml` measures the effect.
