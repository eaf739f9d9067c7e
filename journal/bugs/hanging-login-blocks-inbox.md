# While syncs hung, one login blocked every page of the inbox

**Found.** By an independent test of the clients. Open pages said that the node was not running instead of showing the disk's warning,
and `inbox` exited with 1.

**Cause.** The login wrote its session's file under two mutexes that other requests need. So did a revocation and an expiry.

**Fix.** The files change in order in the background. A login or a revocation waits up to 20 s for that, without a mutex.

**Test.** `TestHangingDiskBlocksNoPageAndNoLogin`.

**Cost.** None.
