# Feeds that resumed late kept the network rationed

An independent attempt to break [the feeds' limit](feed-backlog-keeps-network-strict.md) found it, with clients that wait 30 s after a busy answer.

**Cause.** The limit grew while nobody used it, and had ended before those clients returned.

**Fix.** It grows beyond 20 a second only in the 3 s after a refusal.

**Test.** `TestFeedRateGrowsOnlyWhileItIsUsed`. `TestFeedRegainsItsLimitAtAnyLoadBelowTheThreshold` had required the bug, by expecting an idle feed's limit to end within 25 s.

**Cost.** For 15 minutes after a pause, an idle feed takes a burst of 60 instead of 256. In two runs of the script there was one period of rationing instead of three.
Those clients still fall as far behind as before, by about 30,000 tips, because of their own waits.
