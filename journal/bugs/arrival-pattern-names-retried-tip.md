# The pattern of arrivals names a retried single tip

**Status.** Fixed.

**Found by** the new estimator `arrival_pattern`, on `scenarios/anonymity/raised-bursts.toml`.

**Symptom.** Among 1,000 simulated peers, it named 15.2% (12.9 to 17.9) of the tips whose first three bursts failed. The best earlier estimator named 1.1%.

**Cause.** A tip goes on in windows once 4 of its trees have probably arrived. Relays estimated that probability from the first four layers. Colluders that withhold their
cover and drop as first hops made it 10%, while three quarters of the trees arrived. A tip then had up to 42 trees, and its sender is the member that lost just those that no leaf saw.
`many-retries.toml` had missed this, because its corrupt directory reports no loss, so each burst had one tree.

**Fix.** Each row adds to the one before. They are single runs with 800 tips, and the upper end is in parentheses.

| Change | All relay | A quarter behind NAT |
|---|---|---|
| None | 15.2% (17.9) | |
| Relays also measure the leaf layer, and `max_burst_size` is half of the [tree limit](../../docs/model.md#single-tips), here 5 | 3.1% (4.6) | 14.4% (17.0) |
| That measurement allows for the 30% of the cells that colluders can hide | 1.9% (3.1) | 6.8% (8.7) |
| The outbox [enforces the tree limit](../tree-limit-and-window-bursts.md), whatever the estimates say | 0.4% (1.1) | **1.4% (2.4)** |

**Cost of the first two rows.** One run each among 1,000 peers, p99 before and after: `directory-loss` 13 and 11 s, and droppers while the directory is down 119 and 120 s.
Over seeds 1 to 4, `no-directory` had a p50 of 24 to 31 s before and 29 to 38 s after, and a p99 of 307 to 495 s before and 394 to 530 s after. Tips probably go on in windows somewhat earlier.
Each build broke P5 in one of those runs, with one tip pending at the drain limit of 900 s: seed 4 before, and seed 1 after. Among 50,000 members, a relay has a leaf duty only about every 30 s, so without a
directory its estimate falls that much later. That was not simulated.

**Tests.** `TestColludersCannotHideArrivalsFromASender` counted 29 trees per tip without the fix, and 9 with it. `TestTreeLimitHoldsIfAQuarterCannotRelay` failed until the last row.

**Why better estimates were not enough.** A member that does not relay has only its neighbors' estimates, and colluders are a larger share of those. The runs with NAT had bursts of up to 5.
An operator would derive 3, which was not simulated.

**Rejected.** Sending the trees in random rounds hides only the trees that were not seen. At half the density, a tree still reveals 0.16 of its 0.19 bits (calculated).
