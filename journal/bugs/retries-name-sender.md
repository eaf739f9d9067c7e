# Retries went on until they named the sender

The threat model listed this as an exception to P4. A tip that the leaves shed or refuse for a day got over 600 trees. Four colluding neighbors could also
prolong the bursts of a tip that met a flood.

| Bursts that reach the leaves and are not released | 30 | 100 | 250 |
|---|---|---|---|
| Named among 1,000 simulated peers, and the upper end of the 95% interval | 1.0% (2.2) | 2.8% (4.5) | 8.0% (10.4) |

Each is one run of `scenarios/anonymity/many-retries.toml`, with colluders that only relay and about two trees per burst. [First-hop drops](retried-single-tip-is-named.md) reveal far more. Beyond 30 bursts the backoff was disabled, to save time.

**Cause.** Each tree that reaches the leaves can be traced, and the backoff ended at 5 minutes.

**Fix.** From 1,000 members on, a tag whose trees have reached the leaves 120 times, by the measured hop success, gets one burst an hour. That is about 170 in a lifetime.
The status warns `broadcast_deferred`. A cap on all trees was rejected, because without a directory most are dropped, leave no trace, and are needed. Failing the tip
was rejected because slowing it suffices.

**Test.** `TestTreesThatReachTheLeavesAreBoundedOverALifetime`.

**Cost.** Such a tip can leave up to an hour after the fault has ended.

**One-round trees made 120 far too many.** A colluding leaf counts the copies, so an arrival now reveals nearly as much as a tip of a channel, and no scenario had combined many bursts with the strongest attack.
Among 260 peers, **it named 19% (25.6) after 40 bursts**, which take 3 minutes. Colluders that only relay named 1.1%.

| Rule | Named after 10 minutes in `shed-tips.toml` |
|---|---|
| Hourly bursts from the channel's length on | Not run. Seven shed attempts would cost an hour, and then the renewal |
| The delay doubles with each burst from two thirds of that length on | 5.5% (8.3) of 364 |
| **It quadruples from two arrivals below that length on,** up to 5 minutes | 2.6% (3.7) of 1,079, on six seeds that include those two |

A tip then waits up to three times as long as the leaves have shed it, and at most 5 minutes. The twelve bursts of each further hour [still add up](hourly-retries-show-uptime.md).
Test: `TestShedTipHasAboutAsManyAttemptsAsAChannel`.

**The long test was lost, and is back.** `many-retries.toml` had been cut from 200 failed bursts to 12, and an independent review objected. Against relaying colluders, the hourly limit now
ends such a run. `long-retries.toml` has the 200 bursts again, with `selective` colluders and no directory, which lower the count of arrivals so that the sender does not slow down. They named 12 of 600 senders.
At the count's floor a tip has about 420 bursts in a day. With that many, the hourly limit disabled and another seed, they also named 12 of 600 (at most 3.5%).
