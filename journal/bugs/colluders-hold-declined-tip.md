# Colluding neighbors could keep a budgeted desk from retrying its tip

**Found by** calculation, when the download budget was designed.

**Symptom.** A desk with a budget takes its tip for spread once 5 of its 8 outbound neighbors have offered it. Colluders that alone had the tip could so stop its retries for 6,000 checkpoints.
It was worse than calculated: one further offer renewed that time, a new link inherited the offers of the one that it replaced, and spare links counted too.

**Fix.** Only the present sampled links count. A new link offers its whole pool, so one that has not offered the tip after a minute with checkpoints denies it. With four denials the tip counts as dropped, and its sender repeats it.
A node replaces its oldest link every 2 minutes, so five colluders hold a tip only until one of them is replaced by an honest relay.

**Test.** `TestDeclinedMessageCountsAsPooledOnlyWhileMostOfThePresentLinksOfferIt`.

**Cost.** 16 more bytes per declined tip. If running directories omit a tip for over a minute while four neighbors withhold it, such a desk repeats it, and other desks would not.

**Open.** Five colluders still hold a tip until that replacement, and `TestMessageThatOnlyFiveColludersHaveOfferedStopsCountingAsPooled` is expected to fail. Fewer denials would trade that delay for a leak:
if *k* denials cause a repeat, *k* colluding neighbors can withhold a tip that awaits its verdict, and a repeat then shows that this desk sent it. With a fifth colluding, 83% of the desks have one such neighbor, and 6% have four.
