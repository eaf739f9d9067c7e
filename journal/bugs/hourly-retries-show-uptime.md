# Open: hourly retries show again and again that their sender is online

Found while [bounding a tip's retries](retries-name-sender.md).

**Cause.** A tip whose trees have reached the leaves 120 times without a release gets one burst an hour, for a day. Each burst that colluders see rules out the desks that are offline then.
That is up to 0.19 bits, and 4.6 bits in a day against a budget of 3.6 among 1,000 desks. It needs other desks to be offline in each hour. If outages last 8 hours on average, it is 0.35 bits a day. All of that is calculated.

**Why no budget stops it.** Every attempt is evidence, and only an attempt delivers the tip. The first 120 arrivals already take most of what P4 permits: colluders named 2.8% after 100 bursts.
So a budget would fail the tip a few hours into an overload, and a lost tip ranks above that exposure. A channel pays for these bursts, and then ends.

**Rejected on paper.** Doubling the interval would reveal only 1.1 bits a day. But a tip would then wait for as long again as its fault has lasted. Under a corrupt monitor most bursts fail, so its mean delay would have no bound.

Colluders can also lower the count of arrivals to its floor, by making hops look unreliable. [That run](retries-name-sender.md) named 2.0% (3.5) with an earlier tree among 1,000 peers.
Among 260, `long-retries.toml` named 4.5% (6.4) of 624 tips, and 3.8% (5.7) on the same seeds once the bursts slowed down. **That does not show P4.** The count's floor is 0.1 per tree without a monitor, so the slowing comes late.
A higher floor would also slow the tips that droppers delay, and has not been tried.

With one-round trees, the bursts before the hourly ones matter too. They [come every 5 minutes](retries-name-sender.md) once the budget is spent, and each gave the strongest attack 0.04 nats among 260 peers.
So a tip that the leaves shed for over about 20 minutes exceeds P4 in the smallest networks. By calculation, that takes over an hour among 1,000 desks.

Expected failure: `TestHourlyRetriesStayWithinTheLeakBudget`.
