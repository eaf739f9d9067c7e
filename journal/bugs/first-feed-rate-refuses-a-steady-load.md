# After a pause, feeds at 80% of the limit were refused

**Found by** the long fault test `LoadOf80PercentAfterABurst`, which refused 2 to 2.6% against a limit of 1%.

**Cause.** [An earlier fix](feed-backlog-renews-rationing.md) lowered the feeds' first rate after a pause from 20 a second to a sixteenth of the threshold. Eight feeds then start at half of the
threshold, and their rates need about half a minute to reach the load. One token bucket both paced the releases and refused the submissions, so the whole difference was refused while the network had room.

**Fix.** The bucket only paces releases. A feed answers busy once 10 s of its rate are waiting. A higher first rate would bring back the earlier bug, and a faster growth would overshoot.

**Tests.** `TestSteadyFeedsBelowTheThresholdAreNotRefusedAfterAPause`, `TestLimitedFeedRefusesBeyondAQueueOf10Seconds` and that fault test.

**Cost.** A limited feed's tip can wait for 10 s where it was refused before. Fewer than about five feeds that share such a load still get busy answers at first.
A restart forgets the limit. One node then releases at most 256 tips at once, and several can cause one more pause, which sets it again.
