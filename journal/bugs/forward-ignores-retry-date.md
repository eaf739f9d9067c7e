# `forward` ignored a date in `Retry-After`

**Found.** By an independent comparison with the HTTP standard, from reading.

**Cause.** It took only a number of seconds, and so repeated the request within 15 s at a webhook that had asked for a later time.

**Fix.** It takes both forms, up to 5 minutes.

**Built and undone.** The same comparison found that a 2xx response whose body never ends delays the feed by 60 s. A timeout of 100 ms for the body removed that delay in a unit test.
It would also disconnect a webhook that sends its status first and stores the tip afterward, which could lose the tip.

**Test.** `TestRetryAfterMayBeADate`.

**Cost.** None.
