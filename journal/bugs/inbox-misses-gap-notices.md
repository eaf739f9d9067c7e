# The inbox missed and overwrote notices of gaps

**Found.** By an independent test of the clients. A gap got no notice in a hidden tab or during a search, and a channel gap
replaced the notice of a time gap.

**Cause.** Notices came from the current view's stream, and there was room for one.

**Fix.** The page follows the log for gaps alone, with `gaps_only=true`, apart from its views. Each kind keeps three texts
and a count.

**Test.** `TestInboxAnnouncesEveryGapInEveryView`.

**Cost.** The node reads each entry once more per open tab.
