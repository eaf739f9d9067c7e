# A neighbor that closed each link kept a withheld roster in force

**Found by** reading gossip, in an independent test.

**Symptom.** A node is stale while an outbound neighbor may still supply a newer roster. In a small network every relay is a neighbor, so one that alone had a roster could offer it and close the link, again and again.

**Cause.** The failure of a download was recorded in its link, and not at all if the link closed first.

**Fix.** It is recorded by peer, and the loss of the link counts as one.

**Test.** `TestNeighborThatClosesEachLinkKeepsNoWithheldRosterInForce`.
