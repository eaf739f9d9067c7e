# `forward` ignored a `Host` header

**Found.** An independent test of the clients: the default site of a proxy got the tips.

**Cause.** net/http reads `Request.Host`, not the header.

**Fix.** The header sets that field. Headers that would be replaced are refused.

**Test.** `TestErrorOmitsTheResponseBodyAndRequestHasTheHostHeader`.

**Cost.** None.
