# `Follow` hung on a stalled stream

**Found.** By an independent test of the clients. A tunnel stopped forwarding, and `tail --follow` printed nothing more.

**Cause.** Reads had no deadline.

**Fix.** A stream or page fails when its header or one read waits for 45 s, which is three keep-alive intervals. The
handler's time does not count. `Follow` reconnects.

**Test.** `TestFollowReconnectsAfterAStall`.

**Cost.** A plain `tail` or `ReadPage` fails at a node that is paused for 45 s.
