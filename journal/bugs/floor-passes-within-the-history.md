# The floor passed a tip before its history had ended

**Found by** the check of the floor, in the random schedules 82000066 and 90000878.

**Symptom.** Nearly all peers are suspended for 36 s. With a history of 58 s, the floor passed 13 tips 22 s after their replication. No accepted tip was lost.

**Cause.** Network time stands still while most relays are suspended. After they resumed, the directories signed six checkpoints whose times were 36 s too early, and then network time stepped forward.
That step counted towards the age of the tips that those checkpoints had declared replicated.

**Fix.** A directory reports for a minute that its network time has stepped forward against its local clock. With such a report, at most 5 s of the interval between two checkpoints count towards a tip's age.
Like [the first rule](stall-counts-towards-history.md), this one applies once all directories have set a bit in their reports. A step while no directory runs still counts, because it looks like an outage.

A first version discounted every long interval. Relays would then have kept tips for a whole further history after an outage.

**Tests.** `TestForwardStepOfNetworkTimeDoesNotCountTowardsTheHistory`, and the schedule `floor-passes-within-the-history`.

**Cost.** Relays keep the history for as much longer as the step was. A corrupt directory can do that for an outage too. `history_mib` still bounds the size.

**A false report.** The checker blamed the floor in the random schedules 44000102 and 92000509. There, an epoch had discarded the history and reused positions that an earlier floor had passed.
A first repair counted only the floors since a tip's first listing. It still compared the position of the last listing with the replication of the first, and so failed 90001418, in which an epoch lists a tip again.
The checker now compares each listing, also a voided one, with the floors of the epochs that contain it. The tests are `TestFloorIsComparedWithEachListingThatItsEpochContains` and the schedule `position-reused-below-an-earlier-floor`.
