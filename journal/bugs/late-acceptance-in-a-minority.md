# A minority reports an acceptance long after the cut

Found by the random fault schedules 3081, 3158 and 21000469.

A checkpoint that rests on a poll from before a cut can be signed or passed on within the minority later. Its senders then accept over 5 s after the cut.
In all three schedules, most relays had those tips before the cut, and none is lost.

**Narrowed.** A sender that has missed the moment of acceptance, or the checkpoint before it, now awaits a head that is under 6 s old. The three schedules pass and are regressions.
By reading, a minority can still report such an acceptance up to 8 s after the checkpoint's time. No test shows that.
