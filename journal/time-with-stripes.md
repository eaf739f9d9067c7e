# Where the time goes with stripes

**Question.** After [stripes](stripes.md), [the new shape](tree-search.md) and [fixed pools](relays-behind-nat.md), what does a tip wait for at full size? [The earlier table](time-of-one-round-trees.md) has the same seed.
[Real machines](real-machines.md) have their own.

**Answer.** The p99 fell from 4.28 to 4.01 s, and the median stayed at 3.40 s. The p99 is now a first attempt that waited a whole round, so only a shorter timetable or faster gossip can lower it.

One run of `peak.toml` among 50,000 simulated peers at 07688908 covers the 11,892 tips whose senders kept running. Times are seconds since the submission.

| | Limit | Typical tip | 90% of the tips | 99% | Last tip |
|---|---|---|---|---|---|
| Stored, with the receipt | 0.003 | 0.02 | 0.02 | 0.03 | 7.5 |
| Released by a leaf | | 2.48 | 2.92 | 3.02 | 10.2 |
| At half of the desks | | 3.14 | 3.57 | 3.74 | 10.8 |
| At 90% of the desks | | 3.26 | 3.69 | 3.83 | 11.0 |
| **At 99% of the desks** | **1.4** | **3.40** | **3.83** | **4.01** | **11.1** |
| At the last desk | | 3.83 | 4.27 | 4.68 | 11.7 |
| The long tail, from 90% to the last desk | | 0.54 | 0.71 | 1.00 | 1.2 |
| Accepted | | 6.60 | 7.29 | 8.03 | 12 unfinished |

The limit is that of the earlier table. The typical tip waits 0.54 s for its round and 1.94 s for the slots, by calculation. Gossip then takes 0.66 s to half of the desks, and 0.26 s from there to 99%.
So stripes shortened the tail of gossip, and lengthened its first half. The simulator has no CPU time.

**Why the last were last.** Only 72 tips were released after 3.5 s or more, and the colluders counted 22 retried tips. The last desks have no common cause that we know: 2,195 desks were last for some tip, and none for over 59.
The busiest relay received 2.6 times the mean, because pools now stay fixed for longer than this run.

## What stands in the way of 3 s

The round and the slots take up to 3.0 s by themselves, and gossip 0.92 s. These gains are calculated, and none is built:

| Change | Gain at p99 | Price |
|---|---|---|
| Pushes as datagrams with parity | About 0.15 s | Congestion control of their own |
| Slots of 130 ms | 0.11 s | More late cells, which real hosts already have too many of |
| Rounds of half the length | 0.5 s | Twice the cells, and cover is half of a node's CPU time |
| One layer less | 0.14 s | Shorter conversations |
