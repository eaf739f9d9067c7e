# A roster that only a colluder held stopped senders: the service's part

**Found by** an independent review of the documents.

**Symptom.** A colluder can spread a roster's certificate and withhold its entries. Nodes are then stale, and refuse tips.

**Cause.** The service handed a roster to its node once. If that node then changed its key or lost its links, no honest member had
a source.

**Fix.** The directory node [offers the roster with its previous key](directory-rotation-interrupted.md) until a majority has
it, and a stale node [fetches it from the service](desk-stranded-by-key-rotations.md). A withheld roster of a retired signing
key does not block the next one.

**Test.** `TestStaleNodeFetchesTheRosterFromTheService` and `TestKeyChanges/DirectoryPassesOnARosterThatIsInForce`.
In the [former script](../one-test-harness.md) `commands/withheld_roster_blocks_senders`, a firewall withholds the entries from a real desk.

**Cost.** None beyond those. If the operator's host dies just after only a colluder has got the roster, senders still wait for its
return.
