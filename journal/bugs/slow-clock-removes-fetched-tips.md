# A desk's slow clock made its retention delete new tips

An independent test of the core found this regression of [the bound on a minority's time](minority-time-dates-log-in-future.md).

**Cause.** Until it had a majority, the desk dated fetched tips by its own clock, which was 30 hours behind.

**Fix.** A node requests no bodies while that bound would date them over a minute before its network time.

**Test.** `TestNodeWithASlowClockFetchesNothingUntilItsTimeIsTrusted` and `TestPromisesHoldWithWrongClocks/SlowClockFetchesNewTips`.

**Cost.** Such a desk reads no tips from a minority.
