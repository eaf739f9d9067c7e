# One relay that repeated a false claim on new links kept a restarted desk's channels busy

An independent test of the fix for [stale denials](stale-denial-hides-gap.md) found it, among 9 relays. No release had it.

**Cause.** Each link's first claim postponed a denial by 3 s, and the desk dialed the liar again 2 s after it had closed the link.

**Fix.** A peer gets that delay once per start of the possible gap.

**Test.** `TestReconnectingLiarDelaysADenialOnlyOnce` and `peers/reconnecting_liar_blocks_channels`. The fix costs nothing.
