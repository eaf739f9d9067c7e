# Many raised tree rates blocked every roster

**Found by** adding up the roster's extension fields.

**Symptom.** With 4 or 6 directories and about 85 raised tree rates, no roster could be signed, so no revocation took effect. `tree-rate` permits 160.

**Cause.** The directories' token keys take 557 of the 1,024 bytes of extension fields, and came later than the limit of 160.

**Fix.** The limit is 1,536 bytes. The previous release refuses a roster beyond its own limit, which the list of revocations can exceed from about 50 raised rates on.

**Test.** `TestRosterHoldsAllExtensionFieldsAtTheirLimits`.
