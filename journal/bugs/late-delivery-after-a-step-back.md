# Accepted tips arrive late after all clocks have stepped back

Found by the random fault schedule 21002458.

**Open.** All clocks of 9 peers step back by 120 s, and the network restarts with torn disks, under heavy churn. Eight tips then miss the deadline of P1, the first by 40 s. None is lost.
The cause is not known. The schedule passes without the step, and with seeds 1 to 8. 67a7658 passes all nine seeds.

Expected failure: `TestOpenSchedulesKeepThePromises`.
