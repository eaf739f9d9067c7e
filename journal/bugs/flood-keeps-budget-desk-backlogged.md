# Open: a flood keeps a desk with a download budget backlogged

**Found by** an independent review, in random schedules with download budgets. Such desks reported `backlogged` for the 20 minutes of the drain.

**Symptom.** Of that schedule's five faults, one suffices: over half of the desks restart with old disks, while a third of the members flood. With each of 4 seeds, 2 or 3 desks still report `backlogged` 5 minutes later.
No tip was lost or late. Without a fault, and with each of the other four, the desks recover with both of 2 seeds.

**Cause.** Probably the budget's order: history gets only what new tips leave, and is skipped only at the floor. With the schedule's seed, the desks stay backlogged with 0.5 and 1 Mbit/s, and recover with 2.
The warning is then true, because they lack those tips.

**No fix was tried.** A fixed share for history would skip more new tips, and a deadline for it would give up tips that the desk can still fetch after the flood.

Expected failure: `TestOpenSchedulesKeepThePromises`.
