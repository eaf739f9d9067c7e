# A minority reports an acceptance long after the cut

Found by the random fault schedules 3081, 3158 and 21000469.

**Open.** A checkpoint that rests on a poll from before a cut can be signed or passed on within the minority later. Its senders then accept over 5 s after the cut.
In all three schedules, most relays had those tips before the cut, and none is lost.

Left to try: accept only while the replicated time is recent.

Expected failure: `TestOpenSchedulesKeepThePromises`.
