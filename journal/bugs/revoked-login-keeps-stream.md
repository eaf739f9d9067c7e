# A revoked login kept reading

**Found.** By an independent test of the clients. An open stream delivered a tip 35 s after its login was revoked.

**Cause.** The token was checked once per request.

**Fix.** Streams and pages check it again after reading each batch, which also enforces the 7 days.

**Tests.** `TestRevocationEndsAnOpenStream`, `TestInboxOfARevokedLoginGetsNoFurtherTip`.

**Cost.** One hash or HMAC per batch.
