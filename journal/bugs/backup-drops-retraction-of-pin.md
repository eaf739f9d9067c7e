# The advised backup restored a pin without its retraction

**Found.** By an independent test of the clients, on real processes.

**Cause.** The manual advises a backup of `pins` and `watches`, but a pin's amendment was in a third file.

**Fix.** `pins` holds that amendment too. The first start moves the content of `amendments` there or to the archive.

**Test.** `TestRestoredPinsHaveTheirAmendments`, `TestAmendmentsFileOfAnEarlierReleaseIsKept`.
