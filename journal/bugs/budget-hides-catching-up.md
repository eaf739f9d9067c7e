# A desk with a download budget called an incomplete log complete

**Cause.** Gossip ignores such a desk's lag, because more links would not help it. The status used the same value, so `catching_up` was false, and `search` gave no warning, while new tips awaited their delivery or skip.
In a simulation, it was false in all 1,752 statuses of desks that lacked a tip listed over 8 s earlier.

**Fix.** The status counts a tip that has been missing for 4 s at every desk. So it stays true for as long as the tips exceed the budget.

**Test.** `TestNodeThatLacksAnOlderListedMessageIsCatchingUp`.
