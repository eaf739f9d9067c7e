# A repeated marker could link an answer to a correction

**Found.** By an independent reading of the code for the sender's anonymity.

**Cause.** Two tips of a channel derived the same marker at a desk that lacked an answer. Beyond the limit, as in an unlimited channel, the number stopped growing.

**Fix.** A marker includes its tip's sequence, and a desk counts those of all sequences. A marker beyond the limit or of an unlimited channel is random.

**Test.** `TestMarkersDoNotRepeat`.

**Cost.** A draft for a channel's tip looks up the channel's length times its reserve in markers. A desk of an earlier release counts only those of a channel's first tip.

**Limit.** One secret can still repeat a marker, if its client passes an outdated `linked_count` to a desk that lacks the last broadcast.
