# A desk's fast clock dated its log in the future

An independent test of the core found it. Later restarts then ended the desk's channels.

**Cause.** A node that gains a majority returns to its own clock for a moment. Its links were closed only at the next sweep, and a body could arrive before that.

**Fix.** A frame closes its link while the clock is unsynchronized.

**Test.** `TestFrameAfterALossOfSynchronizationClosesItsLink` and `core/fast_clock_dates_log_in_future`. The fix costs nothing.
