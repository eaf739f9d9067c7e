# Open: a flood keeps a desk with a download budget backlogged

**Found by** an independent review, in random schedules with download budgets. Such desks reported `backlogged` for the 20 minutes of the drain.

**Symptom.** Of that schedule's five faults, one suffices: over half of the desks restart with old disks, while a third of the members flood. With each of 4 seeds, 2 or 3 desks still report `backlogged` 5 minutes later.
No tip was lost or late. Without a fault, and with each of the other four, the desks recover with both of 2 seeds.

**Cause.** Not traced. History gets only the surplus of a budget, and the flood may leave none.

**No fix was tried.**

Expected failure: `TestOpenSchedulesKeepThePromises`.
