# After a lost response, the next correction could repeat a revision

**Found.** By an independent test of the clients, from reading.

**Cause.** The secret's file got its counts only from a receipt. A correction at a second desk, which lacked the first, took the same revision, and the older text could win.

**Fix.** An unknown outcome counts as a stored answer or amendment in the file.

**Test.** `TestAmendmentWithAnUnknownOutcomeSpendsItsRevision`.

**Cost.** If the node had not stored it, the tip has one broadcast less in its limit, and its public revisions skip a number.
