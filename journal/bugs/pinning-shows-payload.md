# A token with only `curate` could read a tip by pinning it

**Found.** By an independent test of the clients.

**Cause.** The response to a pin is the tip's entry.

**Fix.** Without the scope `read`, that entry has an empty payload and no annotation.

**Test.** `TestPinningShowsNoPayloadWithoutTheScopeRead`.
