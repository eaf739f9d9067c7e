# A desk that returned just as retention removed a tip got neither the tip nor a gap

An independent test of the core found it.

**Cause.** Probes that were sent before the removal were counted after it, and refuted the claims that the desk's new links had made meanwhile.

**Fix.** A denial counts only from 3 s after a neighbor's first claim, by when later probes have undone it. [A peer cannot repeat that delay](reconnecting-liar-blocks-channels.md) until the stored progress has advanced.

**Test.** `TestProbesFromBeforeARemovalDoNotRefuteIt` and `TestMissedTipLeavesAGap/DesksReturnAtTheMomentOfTheRemoval`.

**Cost.** A false claim holds the stored progress for 3 s, and with it `ready` after a catch-up.
