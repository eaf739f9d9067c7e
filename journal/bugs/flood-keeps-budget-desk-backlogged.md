# After a discarded history, a flood was not rationed, and kept desks with a download budget backlogged

**Found by** an independent review, in random schedules with download budgets. Such desks reported `backlogged` for the 20 minutes of the drain.

**Symptom.** Of that schedule's five faults, one suffices: over half of the desks restart with old disks, while a third of the members flood. With each of 6 seeds, 2 or 3 desks still reported `backlogged` 5 minutes later. No tip was lost or late.

**Wrong guess.** That new tips starve the history. A trace showed no missing history at all: the desk lacked about 750 *new* tips at any time, as its warning said.

**Cause.** The operator discards the history, and the flood of 48 tips a second, against a `max_broadcast_rate` of 20, was never rationed again. Such an epoch starts as after an outage, so that the tips which
the nodes offer again count as no flood. That outage was endless, and earned the largest credit, 262,144 tips, although the chain had listed 1,097.

**Fix.** The outage lasts as long as the listed tips take at the threshold rate. The directories' rules are unchanged. All 6 seeds pass.

**Limit.** The directories cannot tell the history from a flood, so a flood can use whatever part of that credit the history does not. A network that has listed over 262,144 tips gets the same credit as before.

**Tests.** `TestDiscardedHistoryExcusesOnlyItsOwnMessagesFromTheFloodMeter`, and the kept schedule of this name.
