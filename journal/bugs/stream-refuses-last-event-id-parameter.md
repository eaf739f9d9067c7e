# A stream refused the parameter `lastEventId`

**Found.** By an independent test of set-ups. The package `event-source-polyfill` reconnects with it, and stopped for good.

**Cause.** Unknown parameters are refused.

**Fix.** It stands for the header.

**Test.** `TestStreamTakesItsCursorAsLastEventIDParameter`.
