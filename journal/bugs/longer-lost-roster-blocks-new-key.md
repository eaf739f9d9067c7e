# A relay with a lost host's longer roster could not return with a new key

**Found by** an independent test of the fixes.

**Symptom.** It stayed on that roster after `rotate` and `join`.

**Cause.** [Taking a shorter roster](longer-lost-roster-strands-relay.md) needed the word of neighbors, which refuse the old key.

**Fix.** For a pending key, the service's answer is enough.

**Test.** `TestNodeWithALostHostsLongerRosterTakesTheNetworks`, and `TestRelayOfALostSiteReturns/WithALongerRosterAndANewKey`.

**Cost.** None.
