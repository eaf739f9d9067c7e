# The web inbox's reads could be replayed after a restart

**Found.** By an independent reading of the envelopes. A program that had recorded a search could run it again in each new epoch, and
see the response's size.

**Cause.** Every GET was exempt from naming the epoch, because a new page has to learn it from some response.

**Fix.** Only a read of the status is exempt.

**Test.** `TestReadIsNotReplayedAfterARestart`. No script shows it on real processes.

**Cost.** At a restart, and about once an hour, the page repeats a read a second or two later.
