# After a flood without a quorum, a stored tip could never be listed

**Found by** a review of the core, and shown on real processes by an independent test.

**How it showed.** A member sent 95,000 tips while the directories had no quorum, and their return dropped all tips without a token. An honest tip among them stayed pending for good, and blocked its channel.

**Cause.** A node keeps 65,536 early keys of dropped tips, and evicted the older half without a trace. It then took a logged tip without an early key for a listed one, so every repeat was a duplicate, at the directories too.

**Fix.** The progress keeps the log positions of evicted keys as ranges, and a logged tip in one of them is pooled again without a second delivery. A flood's tips are consecutive in the log, so few ranges suffice.

**Rejected.** One bound below which any tip may be unlisted would let a member replay listed tips. Those get no verdict, and would fill the buffer. Pooling every repeat with a token misses those that follow the end of the enforcement.

**Limit.** The oldest range is dropped beyond 65,536. That takes as many listed tips between evicted ones, before the sender's repeat.

**Tests.** `TestRepeatIsPooledAfterItsEarlyKeyIsEvicted` and `TestEvictedKeysOutlastARestart`.
