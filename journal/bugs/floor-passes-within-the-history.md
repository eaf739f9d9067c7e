# Open: the floor can pass a tip before its history has ended

Found by the new check of the floor, in the random schedules 82000066 and 90000878.

**How it shows.** In the first, nearly all peers are suspended for 36 s, and 70% lose their disks meanwhile. The floor passes 13 tips 22 s after their replication. No accepted tip was lost.

**Cause.** Not traced. [A stall before the signature](stall-counts-towards-history.md) no longer counts towards the history, but these schedules still lose a part of it.

Expected failure: `floor-passes-within-the-history.toml` in `TestOpenSchedulesKeepThePromises`.
