# Limit: a busy desk is named above 5%

**Found by** a review of the merging tree.

**Symptom.** If senders follow Zipf's law with exponent 0.9, naming the busiest desk every time is right for 8.7% of the
tips among 2,000 members and 5.1% among 50,000.

**Cause.** A constant guess is right for that desk's share of the tips, whatever the protocol does. So no routing keeps
P4 once colluders know of a desk with over 5%. They can learn it from the protocol, too: fewer tips arrive from the
rounds in which they dropped its cell. With the merging tree, `busiest_sender` found the busiest of 64 peers, which sent
19%, after 6,300 tips in 2 of 3 runs of an earlier `scenarios/anonymity/busy-senders.toml`.

**Proof that no fix exists.** P4 lets colluders know the busy senders. Let one desk submit all tips of some period, as at night. A guess that ignores every observation
is then right for all that are delivered, under any protocol. So P4 holds only if the network delivers none of them. In general it must refuse all but one of that desk's tips for every 19 of the others'.

**Partial fix.** We first left this open, because only refusing a busy desk's tips keeps the 5%. The [budget for series](../series-budget.md) now does refuse them,
unless their sender consents. That holds each desk near 5% of the tips, and leaves no margin: among 260 simulated desks, the busiest submitted 12% and sent 5.3%.
An estimator whose guess was almost constant happened to pick that desk, and named 5.3% (4.4 to 6.4). With a second seed, no estimator exceeded 1.2%.
That guess was luck, but one that knows the busy desk needs none. So the limit is now one tip in 25.

**Test.** `TestColludersDoNotLearnTheBusiestSender` is an expected failure.
