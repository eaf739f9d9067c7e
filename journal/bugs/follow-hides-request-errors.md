# `Follow` repeated a request that could never succeed

**Found.** By an independent test of the clients. With a newline after the cursor or token, it neither delivered nor
returned.

**Cause.** Every error without an API code counted as an unreachable node.

**Fix.** An invalid URL or header, and a foreign answer other than 5xx, end `Follow`. The cursor travels in the query, so the
node judges it.

**Test.** `TestFollowReturnsErrorsThatNoRepeatCures`.

**Cost.** `Follow` ends if another service takes the port during a restart.
