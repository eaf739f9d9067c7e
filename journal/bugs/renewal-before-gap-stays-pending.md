# A tip that is renewed before its gap is known stays pending

Found by the random fault schedules 32500242 and 32500421.

**Fixed.** A desk was suspended right after a cell had left, and took the tip for unsent. On its return it renewed the tip, which advanced the time of submission. The floor then passed the listing.
That gap seemed older than the tip, so the desk kept retrying a tip that the other nodes had delivered. A gap now counts for every renewed tip, which fails after two series of bursts without a return.

Tests: `TestBroadcastThatIsRenewedBeforeItsGapIsKnownFailsAfterTwoSeries`, and the schedule `renewal-before-the-gap-is-known.toml`.
