# Slow directories or relays required tokens without a flood

**Found.** By runs of 1,000 real processes.

**Cause and fix.** They are in [the account of the design](../false-floods.md).

**Tests.** `TestBacklogOfSlowDirectoriesIsNoFlood` and `TestBacklogOfSlowRelaysIsNoFlood`.
