# A retraction that was unreadable at a start stayed ignored

**Found.** By an independent test of the clients, on real processes.

**Cause.** The scan passed an unreadable position once. One that became unreadable after the scan also took the status away while that lasted.

**Fix.** The index remembers such positions. It reads them again every 2 s, and before retention removes them. An indexed retraction sets the status even while its text is unreadable.

**Test.** `TestRetractionThatWasUnreadableAtAStartCountsOnceItIsReadable`, `TestDamagedArchiveFailsRequestsWhileThatLasts`.
