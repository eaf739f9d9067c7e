# After an upgrade, one relay released a roster to new relays

**Found by** an independent test of the operator's tools.

**Symptom.** [The split](one-neighbor-counts-as-spread.md) showed again until the new program had published a roster.

**Cause.** The second release's registry has no relay count, and any number of relays is a majority of 0.

**Fix.** A check-in takes a missing count from the newest roster.

**Test.** `TestCheckInTakesAMissingRelayCountFromTheRoster`, and `TestPromisesHoldThroughAFaultyUpgrade/NineRelaysJoinAMinorityAfterTheUpgrade`.

**Cost.** None.
