# Closing the connection cancelled a broadcast in large networks

An independent test of [the wait for probes](stale-hour-after-freeze.md) closed the connection 50 ms after a whole request. None of 8 tips was delivered.

**Cause.** That wait ended with the request's context. Requests that waited for one batch also reached the core in any order.

**Fix.** The wait has no context, and the requests leave it in the order of their arrival. The test is `TestWaitForProbesNeitherCancelsNorReordersSubmissions`.
The fix costs nothing.
