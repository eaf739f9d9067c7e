# Open: attempts can still show that a tip's desk went down

Found while designing [renewal](withheld-tip-fails-before-expiry.md), which hides only a wait of which nobody has seen the start.

- **Colluders that alone hold an attempt see its retries stop** within seconds of the desk's stop, and so does everybody if a successor awaits the tip. Every release has this, and failing the tip did not hide it.
  A stopped desk can send nothing, so only retries that are hours apart would hide that moment. The share of such tips was not measured.
  That was not built. It needs the same hours of waiting as the [deferral that lost tips](short-outage-names-sender.md). The hold after an outage blurs only when the retries resume.
- **Two kinds of tip leave with a passed hour:** one that an earlier release stored, whose ID covers the hour, and a failed one that a successor needs, which shows that hour itself.
  [Withholding them](signed-hour-names-sender.md) was built, and lost tips.
- **A desk whose downlink alone is cut takes its tip for unsent.** After a time gap it then repeats a delivered tip. It cannot tell that from a cut in both directions, in which the tip would otherwise be lost.

Expected failures: `TestEndOfTheRetriesDoesNotShowWhenTheDeskWentDown` and `TestBroadcastOfAnEarlierReleaseShowsNoPassedHour`.
