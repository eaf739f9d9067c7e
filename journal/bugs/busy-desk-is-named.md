# Limit: a busy desk is named above 5%

**Found by** a review of the merging tree.

**Symptom.** If senders follow Zipf's law with exponent 0.9, naming the busiest desk every time is right for 8.7% of the
tips among 2,000 members and 5.1% among 50,000.

**Cause.** A constant guess is right for that desk's share of the tips, whatever the protocol does. So no routing keeps
P4 once colluders know of a desk with over 5%. They can learn it from the protocol, too: fewer tips arrive from the
rounds in which they dropped its cell. With the merging tree, `busiest_sender` found the busiest of 64 peers, which sent
19%, after 6,300 tips in 2 of 3 runs of `scenarios/anonymity/busy-senders.toml`.

**Proof that no fix exists.** P4 lets colluders know the busy senders. Let one desk submit all tips of some period, as at night. A guess that ignores every observation
is then right for all that are delivered, under any protocol. So P4 holds only if the network delivers none of them. In general it must refuse all but one of that desk's tips for every 19 of the others'.

**Fix.** None. Windows, which all single tips now have, slow the learning. They do not
end it, because a desk sends nothing while it is down, and rare traces also sample the senders. Only refusing the tips
of a busy desk would keep the 5%, and a lost tip is worse.

Holding a desk's tips back until they are 5% of the network's is the same refusal, because its backlog then grows without bound.
Dummy tips do not count as broadcasts, and colluders can read that they are dummies. Neither was built.

**Test.** `TestColludersDoNotLearnTheBusiestSender` is an expected failure.

**Limit.** A desk sends at most 1.8 anonymous attempts a second, so its single tips cannot exceed 5% while the network
carries over 36 tips a second.
