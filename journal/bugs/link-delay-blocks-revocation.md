# With one silent directory and a round trip of 350 ms, no roster was published

**Found by** an independent test of the operator's tools, on real processes behind a router that adds delay.

**Symptom.** `revoke` reported no quorum although three of four directories were live, and the revoked desk still read tips after 120 s.

**Cause.** One timeout of 5 s covered three exchanges: read, propose and confirm. The second lasts 3 s, because it awaits the silent directory while the others disagree.
Each retry signed a new roster, and failed alike.

**Fix.** Once a quorum has answered the read, the proposal has its own 15 s. An exchange takes at most 3 s at any delay.

**Cost.** Directories that answer but apply nothing are reported after 15 s instead of 5 s.

**Test.** `TestRosterIsPublishedWhileEachExchangeAwaitsASilentDirectory`.
