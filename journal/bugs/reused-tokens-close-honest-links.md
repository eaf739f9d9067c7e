# Reused tokens closed honest links

A random fault schedule found it.

**Cause.** An honest neighbor supplies an invalid token for each that a member has spent twice, and 256 of them closed the link. Its replacement announced the same history.

**Fix.** Beyond that number, the link's offers are refused without a request, and the allowance refills. Queries for holders now follow each answer instead of each sweep.

**Test.** `TestReusedTokensCloseNoHonestLink` and the schedule `reused-tokens-in-the-history`.
