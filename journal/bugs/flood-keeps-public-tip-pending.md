# A flood kept a stored public tip pending

**Found by** an independent review, in random schedules with public channels. A stored tip stayed pending for the 20 minutes of the drain.

**Symptom.** Feeds store tips at the start of a partition, and one member's flood begins before it ends. With each of 4 seeds, 1 to 12 tips were still pending 5 minutes after the partition.

**Cause.** A feed released nothing while tokens were required, not even a tip that was stored already. One member can keep the rationing on, and a threshold of 0 does so for ever.

**Fix.** A stored public tip leaves with a token. While one lacks a token, half of each new batch goes to a separate stock for those tips. Feeds still take no new tips meanwhile.

| Rejected | Reason |
|---|---|
| Use the desk's saved tokens | A feed's times are public, and would show how many tokens the desk has spent on anonymous tips |
| Reserve a share of every desk's tokens | All desks would pay, although few have a feed |

**Tests.** `TestStoredPublicBroadcastsLeaveDuringAFloodWhateverTheDeskHasSpent` and the schedule `flood-keeps-public-tip-pending`.
In `feeds-stay-pending-after-an-overload`, feeds overload uplinks of 3 Mbit/s, and over 500 tips stayed pending for 20 minutes. With this fix, all 12 of its seeds pass.

**Cost.** Until its stored public tips have left, a desk earns tokens for its other tips half as fast. That shows only at a desk that has spent its 64 saved tokens, whose tips already follow its batches.
Among 50,000 desks, the stored tips leave at 36 an hour, by calculation.
