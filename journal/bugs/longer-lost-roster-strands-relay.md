# A relay with a lost host's longer roster ignored all updates

**Found by** an independent test of the operator's tools.

**Symptom.** A revoked desk kept reading through it, it sent over pools of its own, and nobody had a warning.

**Cause.** A node refuses a roster with fewer members, and kept no record of that certificate.

**Fix.** Once most outbound neighbors offer signed rosters that it refuses, the node is stale and warns. If it refuses the service's roster
only for its length, it reopens with that one. Padding the registry with spare entries was rejected, because the operator would have to
trust a count that a retired key may have signed.

**Test.** `TestShorterRosterOfMostNeighborsMakesTheNodeStale`, `TestNodeWithALostHostsLongerRosterTakesTheNetworks`, and
`TestRelayOfALostSiteReturns/WithALongerRoster`.

**Cost.** The node reopens once. Until it has reached the service, it sends nothing, and [serves nobody](stale-relay-serves-revoked-desk.md).
