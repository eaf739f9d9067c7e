# A long series of single tips names its desk

**Open.** The [joint estimator](../joint-estimator.md) found it. Among 1,000 simulated desks, colluders that could link 50 single tips named 4.7% of the series with `anonymity/queued-series.toml`, and 10.2% with their
strongest attack. The upper ends were 10.1 and 16.9%. Series of 12 gave 2.2% (5.2). An earlier build and a weaker estimator named none of 157 such series, so the two causes of that rise are not told apart.

**Cause.** Each single tip reveals as much as a tip of a channel, but only a channel has an account that ends it. A queue links its tips by their times, and any series can be linked by its text.

**No attempt is built.** A desk could keep one account for the single tips that it queues, and ask for consent once that is spent. It cannot know which other tips colluders link, and a budget
for all of them would refuse a busy desk's tips within minutes.

**Test.** `TestQueueOfSingleTipsHasTheBudgetOfAChannel` is an expected failure. It covers the cause for a queue, and not the named share.
