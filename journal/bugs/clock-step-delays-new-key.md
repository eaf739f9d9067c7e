# A step of a new desk's clock delayed its start

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** A clock that was 200 s fast was corrected while the desk waited for its roster. The desk was listed, but did not start within a
minute.

**Cause.** The desk kept network time as an offset from the wall clock, and made no check-in in the last 6 minutes.

**Fix.** It continues network time with the monotonic clock. That stops while a host is suspended, so a jump between the two clocks causes a
check-in.

**Test.** `TestStepOfTheWallClockMovesNoKeyChange`, and `TestWrongClockMovesNoActivation/ClockOfANewDeskIsCorrected`.

**Cost.** None.
