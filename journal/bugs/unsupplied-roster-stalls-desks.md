# One member that offered a roster and withheld it kept desks busy

A review of [the fix for a lost roster](lost-roster-stalls-desks.md) suspected it.

**Cause.** Any link's offer counted as evidence that the network uses the roster, however often its download had failed.

**Fix.** While 5 outbound neighbors lack the roster, only an outbound neighbor's offer counts, until a download from it fails. Anyone can open inbound links again and again. Downloads continue from all links.

**Test.** `TestRosterThatOneLinkOffersAndNeverSuppliesIsNotInForce` and `peers/unsupplied_roster_stalls_desks`.

**Cost.** A desk whose outbound neighbors all lack a roster can take tips during its download from an inbound one. They are retried with the new roster.
