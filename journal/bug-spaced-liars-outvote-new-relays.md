# Open: liars near the fault bound give new relays a needless gap

An independent attempt to break [the fix for one liar](bug-one-liar-outvotes-new-relays.md) found it: 3 liars among 10 relays that all start for the first time.
The previous release gave no gap there, but [lost tips](bug-new-relays-drop-old-channel.md) when many relays joined.

**Cause.** Nobody denies while the honest relays abstain, so claims from over 25% of the oldest relays suffice.

**Rejected by calculation.** Counting an abstention among the oldest as a denial would end it. But if the network triples while a fifth deny and a tenth are down, a true
claim then has 44% against a threshold of 42%, and many newcomers would miss tips without a gap.

**Test.** `TestLiarsNearTheFaultBoundProveNothingAmongNewRelays` is expected to fail.
