# A checker that says what it has not shown

## The problem

The checker hid failures in four ways, each found by giving it a run that a user would call broken.

| Run | What it printed |
|---|---|
| 85% of the submissions refused | "No promise was broken" |
| A network that had stopped | A p99 of 7 s, because pending broadcasts had no latency |
| 5% of the peers paused for 10 ms, while 30% were offline or dropping | No deadline for 254 of 305 broadcasts |
| 6% of 1,000 senders named | No violation, because the interval's lower end was 4.7% |

A fifth appeared while reading it: any fork of a channel was excused once its sender had lost a disk, and the order within the
new branch was not checked at all.

## Deadlines near the fault bound

| Option | Result |
|---|---|
| Waive the deadline if any excess touches the 40 s around the acceptance, as before | 254 of 305 waived |
| Ignore excesses below some length | Not built: an excess just above that length waives as much as before |
| Count a peer as faulty until 10 s after its return | Not built: it puts fast churn beyond the bound for good, which checks less than before |
| **Stop the 30 s during an excess, and for as long again, up to 10 s** | 0 of 305 waived. In 1,000 random schedules, 695 of 134,046 accepted broadcasts needed the extension, and none missed it except in a failure of `suspend` |

A broadcast that arrives within 30 s now passes whatever the faults were, so `beyond_bound` counts only those that needed the
excuse. Extending alone was not enough: a 10 ms pause of all peers left no peer that counts. A pause or cut under 1 s is therefore a
delay and no absence. Links time out only after 8 s.

## P4

P4 holds if the upper end of the interval is within 5%. Failing every run with a higher upper end would call 0 of 50 a broken
promise. So a share is a violation if its lower end is above 5%, or if the interval is narrow enough that a share of 2.5% would have passed.
Anything else is undecided, and the run is inconclusive.

Real nodes do not reveal their bursts, so real runs had no sample of retried broadcasts. They now take every broadcast whose first
delivery was late enough for a second burst. In a simulated test that set contains every retried broadcast, and under a quarter more.

## The exit code

An inconclusive run still exits with 0. Every run under 1,000 peers is inconclusive about P4, and an overload scenario refuses by design, so
a new code would have broken each script that runs one. The summary gives no all-clear, and `verdict` is in the report.

## Suspensions of days

Simulating 60 hours of a running network costs minutes per schedule. Shifting one node's clock does not age its evidence, nor
expire messages. The schedules instead stop the rest of the network for most of the suspension, and the engine skips time in which no process runs.
The first 1,100 schedules with suspensions had 9 failures. In two, a desk accepted a broadcast just after waking that no peer ever delivered.

## Mutations

Of 20 mutations, the existing tests missed `witness-timeout`. They seemed to catch `history-margin`, but only because a test ran
for `2 * historyMargin`, which the mutation made 0. With the constant's use mutated instead, it survived the package's tests. Both mechanisms are needed, and
each now has a test. The first attempt at the second test dated a message before `CompleteUntil`, and passed without the margin, because the inbox raises such a time.
