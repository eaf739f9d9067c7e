# Two bursts of feeds stopped the whole network

An independent test of overload found it: 22 feeds had 250 refused tips each, and one more tip of each stopped every desk.

**Cause.** A repair walked back one message per sweep, and the 22 chains evicted each other from the 2,048 orphans. Nothing ended the wait of the blocked links.

**Fix.** If a repaired predecessor is an orphan too, the neighbor offers up to 256 ancestors, oldest first. An offer that has blocked a queue for 38 s is
declined whatever its repair does, and the [comparison](tcp-partition-loses-tips.md) offers it again in the order of the log. All 11,022 tips now arrive within 10 s.

**Test.** `TestSuccessorsOfManyRefusedMessagesStallNobody`.

**Cost.** Such a repair makes the neighbor read up to 256 records.
