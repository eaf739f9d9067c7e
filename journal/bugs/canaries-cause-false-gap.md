# Hidden canaries caused a false retention gap

**Found.** By an independent test of the clients. A reader that had missed no tip reconnected after a quiet period and got a
gap. Another test found canaries in a gap's count, which the inbox shows as deleted tips.

**Cause.** A gap counted positions, and nothing recorded which removed ones had been canaries.

**Fix.** Before retention removes a segment, the store records its canaries' positions in `inbox/hidden`. A gap subtracts
them, and is omitted if nothing remains. The file names its epoch, so it cannot apply to another history. Every failure
leaves a canary counted, never a tip uncounted.

**Rejected.** Sending readers the cursor after each canary, which helps neither a reader that stores its last tip's cursor
nor a search. Storing only the last removed tip's position, which leaves the count wrong.

**Test.** `TestRetentionGapCountsNoHiddenMessage`.

**Cost.** Each segment is read once more before its removal, and there is one more file of at most 128 KiB.
