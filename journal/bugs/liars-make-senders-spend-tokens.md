# Liars made senders spend their tokens without a flood

**Found.** In a simulation with lying relays at the fault bound: desks spent their tokens and then refused tips.

**Cause.** Senders followed the majority of 32 probe replies, which 35% of liars win about 3% of the time.

**Fix.** Each flag also needs half the score of the sequential test that proves saturation. The vote stays, because that test
alone concludes from about 42% on, and from less at a low `fault_bound`.

**Test.** `TestLiarsAtTheFaultBoundRarelyMakeASenderSpendTokens`. With 7 liars among 21 processes in
the former script `peers/liars_make_senders_spend_tokens`, 96 of 5,880 statuses required tokens before the fix, and none after it.

**Cost.** Senders follow a unanimous report after 20 replies instead of 17.
