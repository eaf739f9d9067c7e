# Liars near the fault bound gave new relays a needless gap

An independent attempt to break [the fix for one liar](one-liar-outvotes-new-relays.md) found it: 3 liars among 10 relays that all start for the first time.
The previous release gave no gap there, but [lost tips](new-relays-drop-old-channel.md) when many relays joined.

**Cause.** The share of the relays that did not abstain was taken for the share of old ones. Liars do not abstain, so they made a new network look like an old one after a mass join.
The same estimate hid true gaps: with a fifth lying and a tenth down, newcomers missed one in some votes after a threefold growth, and also after a tenfold one.

**Rejected by calculation.** Counting an abstention among those relays as a denial, with the same estimate. After a threefold growth, a true claim then has 44% against a threshold of 42%.
Demanding the removed keys as evidence does not help either, because a liar can sign messages of its own.

**Fix.** Every accepted tip had a majority of some roster, and each roster is a prefix of the next. So the vote finds the prefix at which the abstentions begin, and only that prefix votes.
Within it, a node with a new log counts an abstention as a denial. Abstentions also hold back the sequential refutation, which the liars among the newcomers won alone.

**Test.** `TestLiarsNearTheFaultBoundProveNothingAmongNewRelays`, and `TestOldRelaysDecideTheVoteAfterAMassJoin` for both errors.

**Cost.** After a tenfold growth the vote takes about 40 s instead of 16 s. A node with a new log gets no gap if over 42% of the old relays have just lost both their logs and their watermarks and under
42% claim, because liars in a new network give the same replies. Liars that are most of the first 4 or more relays, and so beyond the bound of such a roster, still cause a needless gap.
