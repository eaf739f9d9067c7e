# A restart could change the order under an open search

**Found.** By an independent test of the web inbox, from reading.

**Cause.** A search with `reorder_until` lists what a catch-up has fetched behind newer entries. The file with those ranges is written later than the log, and may be unwritable.
After a restart without it, the search continued its cursor in the order of delivery, and never reached the fetched entries.

**Fix.** The page also passes the status's `history_cursor`. If the node no longer has that range, it answers `unknown_cursor`, at which the page loads its list again.

**Not changed.** A gap keeps its position of delivery, above the history that follows it. A final retention gap can exceed `limit`, as the API's description now says.

**Test.** `TestSearchDoesNotContinueAfterARestartHasLostItsOrder` and `TestInboxReloadsAListWhoseOrderTheNodeHasLost`.
