# Open: a deferred tip expires unsent at a desk that runs only briefly

A review of [renewal](bug-withheld-tip-fails-before-expiry.md) noted it. The second release has it with a deferral of an hour.

**Cause.** After an outage a tip waits for up to 3.6 hours, with the warning `broadcast_deferred`. If the desk stops before that and returns after the expiry, the tip fails. So does one whose deferral has passed the expiry at a restart.

**Why it stays.** A desk that runs for 10 minutes must send within those. Under 2 other desks have returned by then among 1,000 members, so P4 cannot hold. [Without a deferral](bug-short-outage-names-sender.md), nearly all are named.

Expected failure: `TestDeferredBroadcastLeavesADeskThatRunsForTenMinutes`.
