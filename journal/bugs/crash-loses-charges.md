# A crash lost the charge of a channel's last window

Known since [the account was stored](../restored-outbox.md).

**Cause.** The outbox is written once a second, so a crash lost what had been charged since. A further write would show when the desk sends.

**Fix.** After a crash, each anonymous channel with an unlisted tip is charged one further window, which is as much as it sends in a round. A single tip's lost count of trees no longer matters, because it
[travels in windows](short-outage-names-sender.md) after every restart. A restored disk ends all channels.

**Test.** `TestCrashBeforeTheNextWriteLosesNoChargeOfAnAttempt`.

**Cost.** 0.03 of 3.6 bits among 1,000 desks, for each such crash. A deferred tip pays that too, because the deferral is not stored, so six crashes cost a channel one tip.

**What remains.** A crash can lose one burst of the 120 arrivals after which retries become hourly, and the charge of a late checkpoint from its last second. A restored disk restarts that count from the backup's value.
