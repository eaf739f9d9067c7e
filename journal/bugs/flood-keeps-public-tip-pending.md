# Open: a flood keeps a stored public tip pending

**Found by** an independent review, in random schedules with public channels. A stored tip stayed pending for the 20 minutes of the drain.

**Symptom.** Feeds store tips at the start of a partition, and one member's flood begins before it ends. With each of 4 seeds, 1 to 12 tips are still pending 5 minutes after the partition.

**Cause.** A feed releases nothing while tokens are required (`core/outbox/feed.go`), not even a tip that is stored already. One member can keep the rationing on.
The random schedules that have both feeds and a flood can show this too.

**No fix was tried.**

Expected failure: `TestOpenSchedulesKeepThePromises`.
