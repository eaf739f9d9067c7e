# Late bitmaps make the queued tips of a channel fail

Found by the random fault schedule 3164.

**Open.** Under the behavior `split`, each attempt reveals something about its sender. Once a channel has spent its budget, the desk withholds its queued tips, which fail with the warning `broadcast_withheld`.
That follows the design, and no accepted tip is lost. But a corrupt monitor thereby decides that tips fail, so `require_recovery` keeps reporting it.

The directories now replace a monitor once 6 of its last 16 bitmaps were late. That lets the original schedule pass, but the first six can still spend a budget: 5 of 9 seeds fail, against 7 before.

Left to try: keep the tips pending until another monitor has taken over. Their release might then show which desks had received the late bitmaps.

Expected failure: `TestOpenSchedulesKeepThePromises`.
