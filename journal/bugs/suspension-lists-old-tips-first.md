# After a suspension, the inbox listed old tips first

**Found.** By an independent test of [the inbox's order](catch-up-buries-newest-tip.md), whose fix had caused it. Tips from before a
suspension of 24 s were above their own successors, at 5 of 6 desks.

**Cause.** Tips from just before the catch-up, and those that waited in the sockets, counted as its live ones.

**Fix.** A catch-up starts at the tick that notices it, and no offer of a link from before that counts as live.

**Test.** `TestBodyFromBeforeASuspensionIsMarkedAsHistory`, and `TestNewestTipIsListedFirst/SuspensionsUnderTraffic`.

**Cost.** A desk that falls behind without losing its links keeps the order of delivery.
