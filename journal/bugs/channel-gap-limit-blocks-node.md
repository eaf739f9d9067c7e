# After 32,768 channel gaps, a desk stopped delivering

An independent test of the receiving side found it, with 33,300 channels that continued after a time gap.

**Cause.** At the limit a skip did nothing, and counted as done.

**Fix.** Further gaps are keys in the log's index, which has no limit (`indexedgap.go`). A key has no sequence, so a second gap of that channel in the same hour, and a
gap outside a time gap while the table is full, are declined instead.

**Test.** `TestChannelGapBeyondTheLimitOutlastsRestartsAndRetention`.

**Failed attempt.** Declining at the limit kept the desk ready, but 532 tips stayed missing.

**Rejected on paper.** A higher limit only moves the failure, and enlarges every write of the manifest. Evicting gaps would let a replayed message break the order.

**Cost.** A message from the hours of a time gap needs one more lookup for each of those hours from its own on. The index entry of such a gap has a fingerprint; older logs open unchanged.
