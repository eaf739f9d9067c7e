# Nodes dropped the keys of tips that were still above the floor

**Found by** an independent test of the core, with restarts at later wall clocks.

**How it showed.** After appointments on two consecutive days, or an outage of the directories of 60 hours, relays could not serve accepted tips that were in their logs. A new desk got neither those tips nor a gap,
and new relays halted the chain. A desk that had delivered tips at the start of such an outage delivered them again, if it was restarted before it had fetched their checkpoint.

**Cause.** Keys were dropped by the head's first open hour, which says what can be listed later. The history counts from a tip's replication, and starts again with each epoch. A relay finds a requested tip only by its key,
and a node recognizes a delivered one only by its key.

**Fix.** `forgetUnlistedHours` takes the first open hour of the checkpoint at the floor, or at the first position that is not durably done if that is lower. It drops nothing while the node lacks that checkpoint.

A second mistake of that kind was in `GetHeldRanges`: a desk that became a relay advertised the whole history, including what its retention had removed. It now starts after the last retention mark that the log lacks.

**Cost.** Keys stay longer by the history's duration: 81 instead of 57 hours with a history of a day, and 58 hours at the peak rate (calculated).

**Tests.** `TestKeysOutlastTheirHourWhileTheirListingIsAboveTheFloor`, `TestEarlyDeliveryIsMatchedToAListingThatArrivesAfterItsHourHasClosed` and `TestNewRelayAdvertisesNothingThatItHasRemovedAsADesk`.
