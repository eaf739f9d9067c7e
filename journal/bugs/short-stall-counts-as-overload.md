# A stall of 7.5 s started rationing at 40% of the capacity

An independent test of the core found it: all feeds answered busy for 48 s afterwards.

**Cause.** The backlog arrived at once, and the flood threshold earned nothing during the stall.

**Fix.** While the lag grows, up to 10 s, the unused part of the threshold rate is saved for the backlog.

**Test.** `TestBacklogOfAShortStallIsNoFlood`.

**Cost.** A flood that begins with a stall admits up to 4,500 more messages.
