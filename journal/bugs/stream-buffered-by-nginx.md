# The event stream delivered nothing behind nginx

**Found.** By an earlier test of the first release.

**Cause.** nginx buffers a response by default.

**Fix.** The stream has the header `X-Accel-Buffering: no`.

**Test.** `TestStreamForbidsBufferingByAProxy`.

**Cost.** None.
