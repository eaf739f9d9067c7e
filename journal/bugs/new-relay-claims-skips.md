# A desk that became a relay claimed the tips that it had skipped

**Cause.** A relay reported all done positions from the floor on as held, and a skip is done. Neighbors send their requests by that report, and an appointment counts holders by it.

**Fixed.** The progress stores the end of the last skip, and the held range starts there. The test is `TestDeskThatBecomesARelayDoesNotClaimItsSkips`.
