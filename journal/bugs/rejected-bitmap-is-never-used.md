# A node that had rejected a bitmap kept the older one

**Found by** reading the code.

**Symptom.** A node whose clock or roster was behind when a bitmap arrived sampled from other pools than the rest until
the next one, and charged nothing for it.

**Cause.** Each link carries a bitmap once, and a rejection was final.

**Fix.** A link's latest bitmap is tried again when its time has come or the roster has changed. It then counts as any
late bitmap does. A liar gains at most one more signature check per link and second.

**Test.** `TestBitmapIsKeptOnceTheClockOrTheRosterHasCaughtUp`.

**Rejected.** Charging every rejection would let any neighbor end a node's channels, because such a bitmap cannot be
verified yet.

**Limit.** Only the latest bitmap is kept, so the node can lack its predecessor for the 3 s until it takes effect.
