# After a restart, an ended feed took the anonymous queue and trees

An independent test of the sender ended a feed with 150 pending broadcasts and restarted. A one-shot tip was refused for 98 s, and then left right behind the feed.

**Cause.** Only the channel stored that it is public, and an ended channel stores nothing. Likewise, the last broadcast of an unlimited channel was taken for an anonymous one.

**Fix.** Each record stores both flags, in 2 more bytes. The test is `TestEndedFeedStaysPublicAfterARestart`.
