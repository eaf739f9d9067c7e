# Long round trips made desks warn of too few relays

**Found by** an independent test on real processes.

**How it showed.** At round trips of 450 to 600 ms, desks warned `majority_unproven` while their tips were accepted. The web inbox then says that the computer reaches too little of the network.

**Cause.** A node compared its own time with that of the last replicated checkpoint. That included an idle interval before the tip's listing, and the way of two checkpoints through the directories and gossip.

**Fix.** The warning needs a head that was signed over 4.5 s after a listing, and does not declare it replicated.

| Round trips | Share of the nodes' ticks with the warning before, at 0.2 and 5 tips a second | Longest signed wait |
|---|---|---|
| 250 to 300 ms | 1% and 0% | 1.5 s |
| 450 to 600 ms | 24% and 9% | 2.3 s |
| 750 to 900 ms | 61% and 92% | 3.6 s |

Each figure is from one simulated minute among 16 peers. None of those runs has the warning now.

**Test.** `TestLongRoundTripsCauseNoWarningOfAnUnprovenMajority`.

**Cost.** In a quiet network, a true warning comes about 5.3 s after the listing, instead of 3.3 to 5 s.
