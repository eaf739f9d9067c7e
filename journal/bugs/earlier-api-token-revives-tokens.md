# Restoring an earlier `api_token` revived its named tokens

**Found.** By an independent test of the clients, on real processes.

**Cause.** A node ignored the tokens of another `api_token`, but kept their files.

**Fix.** A start removes them.

**Test.** `TestEarlierAPITokenRevivesNoNamedToken`.

**Limit.** A web session of `api_token` itself still returns with it, within its 7 days.
