# After a rebuilt index, a renewed tip was delivered twice or out of order

Found by an independent test of the core, on real processes with default parameters.

| Case | Symptom |
|---|---|
| A desk's downlink fails as its tip leaves, so it stores the tip as unsent. It returns after three days and a rebuild | 6 of 6 readers got the ID twice |
| A desk crashes after a channel's first two tips. A reader skips the first with a channel gap, and gets the second. The desk returns after 27 hours and a rebuild | The reader got sequence 1 after sequence 2 |

**Cause.** A rebuild prevents second listings by closing hours, but a renewal has an open hour. The sender renewed without limit if a tip seemed not to have left, and a reader recognizes a skipped tip only in its first hour.

**Fix.** One rule in `core/outbox/gap.go` gives the last hour in which a second listing is harmless. It applies if an epoch may have lost the tip's first listing, unless the tip has certainly had no burst.
That hour ends the renewal span, within which readers have the key. If a successor may be listed in the gap too, the tip is not renewed at all. A version that was renewed before the epoch is held to the same rule.

Keeping every channel gap at the readers for the renewal span was rejected. Each returning desk would await a sync before each such gap, and the table of 4,096 can overflow.

The random fault schedule 92000411 then showed such a version failing 0.2 s before its listing. It now gets no further burst, and fails only 2 minutes after its last one.

**Tests.** `TestRebuiltIndexGetsNoRenewalThatReadersCouldDeliverTwiceOrOutOfOrder` and the schedule `renewal-in-flight-meets-a-loss`.

**Cost.** Those tips [fail as unconfirmed](gap-fails-undelivered-tip.md), even if they never reached anybody. The sender cannot tell those runs apart.
