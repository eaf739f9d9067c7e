# The operator's clock dated an epoch and its gap

**Cause.** `appoint` took the epoch's ID and the end of its gap from the clock of the host with the offline key. With that clock 5 hours behind, the gap ended 5 hours early, and so could omit the lost tips.
With it 5 hours ahead, the gap ended in the future, and an epoch that only a minority had would outrank another host's appointments for that long. An appointment that knows the epoch always exceeds its ID.

**Fix.** Each relay reports its network time, and the command takes the median. Most of its sample must answer, so colluders are under half of the answers.

**Test.** `TestEpochAndItsGapHaveTheTimeOfMostRelays`.
