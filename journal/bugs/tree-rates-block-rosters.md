# Many raised tree rates blocked every roster

**Found by** adding up the roster's extension fields.

**Symptom.** With 4 or 6 directories and 85 to 115 raised tree rates, depending on the parameters, no roster could be signed, so no revocation took effect. `tree-rate` permitted 160.

**Cause.** The directories' token keys take 557 of the 1,024 bytes of extension fields, and came later than the limit of 160.

**Failed attempt.** Commit 9f71c961 raised the limit to 1,536 bytes. Two independent tests showed that desks of the previous release then got no rosters or tips, even in a network that had worked before.

**Fix.** The limit stays. A roster omits the rates that do not fit, and the service warns `tree_rates_ignored`. With several directories, `tree-rate` raises only those that always fit, which were 48 at first and are 32 now.

**Cost.** A network with more raised rates can lose some to the [list of revocations](../revocation-log.md). Shortening that list instead would trade security for speed.

**Tests.** `TestTreeRatesBeyondTheRoomOfARosterBlockNoRevocation` and `TestRosterHoldsAllExtensionFieldsAndTheTreeRatesThatFit`.
