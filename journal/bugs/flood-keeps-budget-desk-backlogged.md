# Open: after a discarded history, a flood is not rationed, and keeps a desk with a download budget backlogged

**Found by** an independent review, in random schedules with download budgets. Such desks reported `backlogged` for the 20 minutes of the drain.

**Symptom.** Of that schedule's five faults, one suffices: over half of the desks restart with old disks, while a third of the members flood. With each of 4 seeds, 2 or 3 desks still report `backlogged` 5 minutes later. No tip was lost or late.

**Wrong guess.** That new tips starve the history. A trace shows no missing history at all: the desk lacks about 750 *new* tips at any time, and delivers or skips each in time, as its warning says.

**Cause.** The operator discards the history, and the flood of 48 tips a second, against a `max_broadcast_rate` of 20, is never rationed again. Such an epoch starts as after a long outage, so that the tips which
the nodes offer again count as no flood. That credit is 262,144 tips, and lasts for as long as something uses it.

**Why it stays.** The directories have no record of the discarded listings, so a flood's tips look like those of the history, and any credit that admits the one admits the other. With less credit, the history would start the rationing,
its tips have no valid tokens, and the nodes that lack them would never get them. A bounded flood that loses nothing is the lesser harm. An outage of the directories earns the same credit, at the threshold rate.

Expected failure: `TestOpenSchedulesKeepThePromises`.
