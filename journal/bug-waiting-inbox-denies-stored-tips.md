# The inbox of a waiting node said that no tip matched

**Found.** By an independent test of the clients' fixes.

**Cause.** A node that waits for its new key has an empty `end_cursor`, which the page took for an empty log.

**Fix.** The page waits for a cursor.

**Test.** `TestInboxSearchWaitsForANodeWithoutALog`.

**Cost.** None.
