# The floor passed a tip before its history had ended

**Found by** the check of the floor, in the random schedules 82000066 and 90000878.

**Symptom.** Nearly all peers are suspended for 36 s. With a history of 58 s, the floor passed 13 tips 22 s after their replication. No accepted tip was lost.

**Cause.** Network time stands still while most relays are suspended. After they resumed, the directories signed six checkpoints whose times were 36 s too early, and then network time stepped forward.
That step counted towards the age of the tips that those checkpoints had declared replicated. A wrong step of most clocks by a day would have removed the whole history in the same way.

**Fix.** Of the interval between two checkpoints, at most 5 s count towards a tip's age. The chain cannot tell a step from an outage, so neither counts.
Like [the first rule](stall-counts-towards-history.md), this one applies once all directories have set a bit in their reports.

**Tests.** `TestForwardStepOfNetworkTimeDoesNotCountTowardsTheHistory`, and the schedule `floor-passes-within-the-history`.
`TestIndexIsRebuiltFromTheFloor` had used such a step to move the floor, and now waits for it.

**Cost.** After an outage of the directories, relays keep the history for as much longer as the outage has lasted. `history_mib` still bounds its size.
