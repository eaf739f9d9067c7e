# A desk with a budget could deliver a channel's first tip after its later ones

**Found by** an independent test of the core, by reading.

**Symptom.** Sequence 1 lies in a time gap, 2 is skipped, and 3 is delivered after a channel gap. If 1 is repeated while the directories are down, or listed again, the desk delivers it last.

**Cause.** A channel gap after a skip was not stored among the open gaps, because a skip's own key prevents its delivery. The tips before the skip have no key.

**Fix.** The node remembers which skips follow a time gap in their channel, and stores the channel gaps after those. After a restart it assumes that of all earlier skips. Storing all such gaps would displace the others, of which it keeps 4,096.

**Test.** `TestMessageInATimeGapStaysBehindTheChannelGapOfLaterSkips`.

**Cost.** Such a successor waits for one write of the manifest.
