# With a very short activation delay, a revocation took longer than two delays

**Found by** a review of the fixes, by reading.

**Symptom.** With a delay of 3 s, five revocations just after a publication took 8.1 to 8.9 s.

**Cause.** [The second roster's delay](revocation-exceeds-deadline.md) could not go below 3 s, and a margin of 1 s preceded it.

**Fix.** One of those 3 s was the directory node's poll of `roster_file`, so the service now notifies it. With a short delay, a roster with
a waiting revocation omits the margin and has at least 1.5 s to spread. The five then took 5.1 to 6.0 s, and no relay warned `roster_stale`.
`serve` and `set` refuse a `round_ms` with which even that does not fit. Refusing all delays under 8 s would have stopped services that
follow the released guide.

**Test.** `TestRevocationTakesEffectWithinTwoOfTheShortestDelays`, `TestRoundThatIsTooLongForTheDelayIsRefused`.

**Cost.** On slow links, such a roster can make a node stale for a moment. A service with too long a round does not start until it gets a
longer delay.
