# Late bitmaps make the queued tips of a channel fail

Found by the random fault schedule 3164.

**Open.** Under the behavior `split`, each attempt reveals something about its sender. Once a channel has spent its budget, the desk withholds its queued tips, which fail with the warning `broadcast_withheld`.
That follows the design, and no accepted tip is lost. But a corrupt monitor thereby decides that tips fail, so `require_recovery` keeps reporting it.

Left to try: keep the tips pending until another monitor has taken over. Their release might then show which desks had received the late bitmaps.

Expected failure: `TestOpenSchedulesKeepThePromises`.
