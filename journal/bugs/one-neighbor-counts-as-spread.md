# New relays formed a second network if one old relay was cut off with the directory node

**Found by** an independent test of the fixes.

**Symptom.** Both sides answered 201.

**Cause.** Once its other links had timed out, that relay was all of the directory node's neighbors, so [the roster counted as
spread](unspread-roster-splits-network.md).

**Fix.** The neighbors' claims count only while probes prove a majority. A majority of the new roster can need the waiting relays,
so one of the earlier roster counts too. Links to most of its relays show that at once, and the mean reachable share does a few
minutes
after the activation.

**Test.** `TestMinorityReleasesNoRosterToNewRelays`.

**Cost.** Without a majority, joins need `recover --no-network`. The share is an estimate, so it can misjudge a nearly even
partition.
