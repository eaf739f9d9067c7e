# On a slow disk, concurrent listings never ended

An independent test of gossip suspected it by reading.

**Cause.** A page of a listing needs up to 13 index blocks in the cache at once. The cache held 32 to 64 and queued 16 reads, so the links evicted each other's blocks.
With 64 links and reads of 8 ms, 29 pages were unread after 10 s, although all reads take 2 s. Our first test, with 3 ms, passed and nearly refuted the suspicion.

**Fix.** The cache holds 16 times as many blocks as it queues.

**Test.** `TestConcurrentListingsOfASlowDiskEnd`. The script fails without the fix too, but it shows only the smaller cache, and no listing that never ends.

**Cost.** Up to 2 MiB more memory.
