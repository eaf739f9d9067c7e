# A gap ended at the first removal of a long TCP outage

A review of gossip suspected it. On real processes, 6 of 18 relays that had been cut off from TCP had neither a tip nor a gap that covered it.

**Cause.** Probes are datagrams, so the vote proved the first removal while the outage went on. That proof bounded the gap unless 4 neighbors claimed more, and those that had been cut off too repeated it.

**Fix.** The proven time follows the later probes, by the same test, up to the end of the catch-up. One confirmed claim is still needed.

**Test.** `TestGapCoversWhatWasRemovedAfterItsProof` and `TestMissedTipLeavesAGap/TwoRemovalsDuringATCPOutage`.

**Cost.** While retention advances during a catch-up, a neighbor that [cannot list its removals](complete-log-gets-gap-and-loses-channel.md) can add further gaps up to the proven time.
