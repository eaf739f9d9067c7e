# A minority reports an acceptance long after the cut

Found by the random fault schedules 3081, 3158 and 21000469.

A checkpoint that rests on a poll from before a cut can be signed or passed on within the minority later. Its senders then accept over 5 s after the cut.
In all three schedules, most relays had those tips before the cut, and none is lost. They pass since a late sender [needs a current head](late-acceptance-awaits-a-fresh-head.md), and are regressions.

**The rest is no bug.** The limit of 5 s dates from the time when a sender asked its own side, so that a later acceptance could be false. An acceptance now reports a signed proof that most relays have the tip, which a later cut does not undo.
P1 does not count the minority's peers, and those fetch the tip after the heal. No limit on the report is possible either: a desk whose checkpoints take 10 s cannot tell that it was cut off 6 s ago.
The promise is that a minority accepts only what most relays have, which is the checker's invariant 4. The checker keeps its limit of 5 s, because runs of real processes do not record the chain.

**Open: that limit rejects a true acceptance.** In schedule 32401692, full disks kept the directories from signing until 21 s after they were cut off. Their proof was from before the cut, and invariant 4 holds.
Either the simulator's check must date an acceptance by the relays' syncs, or a sender without a majority must wait. A wait of late senders failed a delivered tip in schedule 32200231.

Schedule 3081 (`proof-signed-after-a-cut`) also shows it with one to three of eight seeds. Expected failure: `TestOpenSchedulesKeepThePromises`.
