# Open: colluders can name many of the few tips that they make a desk retry

In each round, colluding first hops hold most root cells of some desk. They can drop only that desk's cells, and guess it
for every tip that is released one retry later. The guess is right for 0.03% of all tips among 1,000 desks, which is less than a
blind guess. But those are all retried tips, and P4 also bounds the share of the *retried* tips that are named.

That share is about 1 / (4 × desks × f) if a share f of the attempts fail anyway. These figures are calculated with package `leak`,
for the best policy and b = 9:

| Desks | f = 0.2% | 0.5% | 1% | 2% |
|---|---|---|---|---|
| 1,000 | **10%** | **5.3%** | 3.0% | 1.7% |
| 3,000 | 4.9% | 2.4% | 1.4% | 0.7% |
| 10,000 | 2.0% | 1.0% | 0.5% | 0.3% |
| 50,000 | 0.6% | 0.3% | 0.1% | 0.1% |

So the more reliable a small network is, the higher the figure. No simulation has shown it, because it takes about 100,000 tips.

Expected failure: `TestRareRetriesKeepThePromise`.

**Why it stays open.** Senders could skip 6 / desks of their attempts on purpose, which keeps the figure under 5%. That only enlarges
its denominator: the share of all tips that are named stays at 0.03%, so no sender is safer. It would put a retry into the p99 of
networks under about 3,000 desks.
