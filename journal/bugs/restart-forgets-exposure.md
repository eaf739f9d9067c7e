# A restart forgot a tip's arrivals and that it was withheld

Independent tests of the outbox suspected both from reading, and unit tests confirmed them.

**Cause.** Neither was stored. Each restart gave a retried single tip new bursts without a window, which reveal about a bit each, and ended the warning `broadcast_withheld`.

**Fix.** Version 4 of the outbox stores both. A tip that gets one burst an hour waits for a uniform part of an hour after a restart.

**Tests.** `TestRetriedOneShotBroadcastStaysInWindowsAfterARestart` and `TestRestartsGiveABroadcastWithManyArrivalsFewBursts`. Neither case ran on real processes.

**Cost.** From 1,000 members on, each retry writes the outbox.
