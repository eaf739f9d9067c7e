# One channel made a desk with a raised tree rate refuse its other tips

**Found by** an independent test of [the refusal behind a standing queue](overload-on-thin-uplinks-is-admitted.md), which caused it. A desk with a tree rate of 8 refused 3 and 7 of 80 single tips while one anonymous channel had 14 tips queued.

**Cause.** The queue was counted over all lanes, but an anonymous channel uses only one. The pause in a known desk's single tips also coincided with its channel's backlog, which may be evidence about that channel. That was not measured.

**Fix.** A desk with several lanes counts the tips of anonymous channels apart from the others. Multiplying the limit by the tree rate would have kept the link between the two.

**Test.** `TestQueueInOneLaneCausesNoRefusalInTheOthers`.

**Cost.** Such a desk can queue 8 tips of each kind.
