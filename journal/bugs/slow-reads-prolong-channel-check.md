# Slow reads prolonged the check of stored channels

An independent test of the sender saw channels busy for 50 s after a catch-up of 12,000 entries, with reads of 20 ms.

**Cause.** The search took 256 entries per tick, fell behind the catch-up, and then read each body back from the disk.

**Fix.** New entries have their own cursor, which advances after every event, while they are still in memory. The same case then took 2 s. The test is
`TestSearchReadsNoEntryOfTheCatchUpFromTheDisk`. The fix costs nothing.
