# Open: a desk that has every tip can get a gap and lose its channels

An independent test of the core found it. Three of 6 relays had removed what the desk missed, and two supplied all of it.

**Cause.** The desk cannot tell that its log is complete. Two of 6 are within the fault bound, and it gets the same replies if they collude, supply all but one tip and
deny any removal. No rule on these replies avoids both the needless gap here and a silent miss there, and a missing gap is worse.

**Tried.** [The new vote](bug-returning-relays-deny-gap.md) ends within seconds and gives no gap if over 42% of the relays retain the interval, but here a third do.
Believing two neighbors would, by calculation, hide a true gap from half of the returning nodes when a fifth collude. A fix needs the relays to list the
keys that they have removed since a given time. The index keeps those keys, but not their times, so that takes a new disk format and a new request.

**Test.** `TestCompleteLogGetsNoGap` is expected to fail.
