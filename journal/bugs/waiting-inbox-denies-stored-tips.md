# The inbox of a waiting node said that no tip matched

**Found.** By an independent test of the clients' fixes. It also said that a tip "may have been sent" which that node could
never have stored.

**Cause.** A node that waits for its new key has an empty `end_cursor`, which the page took for an empty log.

**Fix.** The page waits for a cursor before it reads or sends.

**Tests.** `TestInboxSearchWaitsForANodeWithoutALog`, `TestInboxReportsATipForAWaitingNodeAsNotSent`.

**Cost.** None.
