# `send` gave up on an accepted tip

**Found.** By an independent test of the commands. The answer "accepted" was lost, the node restarted, and `send` exited with
3.

**Cause.** `WaitUntilFinal` asked by ID, but after a restart only the idempotency key opens a reported receipt.

**Fix.** A pending receipt from `StoreSubmission` keeps its submission. After a 404 the client asks by key, with
`lookup=true`, which never stores.

**Tests.** `TestBroadcastOutcomes/acceptance_known_only_by_key`, `TestLookupFindsABroadcastAndStoresNone`.

**Cost.** A pending receipt holds a copy of the payload in the caller's memory.
