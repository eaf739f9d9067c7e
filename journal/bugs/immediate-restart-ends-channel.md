# Channels ended for outages and gaps that they never had

Independent tests of large networks and of the sender found three cases.

| Case | Test |
|---|---|
| A restart of 2 s ended 9 of 9 active channels | `TestWaitAfterAShortRestartIsNoOutage` |
| A channel that was opened after a restart was charged for that restart | `TestChannelThatWasOpenedDuringTheSearchHasNoOutage` |
| Such a channel ended at the next restart, for a time gap from before it existed | `TestTimeGapEndsNoChannelThatWasOpenedAfterIt` |

**Cause.** One stored time said both from where the search starts and since when the node was down, for all channels. It stood still during the search,
whose fixed wait of 20 s exceeds the 15 s from which an outage is charged.

**Fix.** Each channel stores the time up to which it was current, and a clean stop writes it. An outage applies only to channels whose last submission precedes it.
The fixed wait does not count toward the 15 s. Ending every outage at readiness was rejected: a stored channel's next tip shows the end of the search, so a
long outage, or a search that a neighbor prolongs, would be charged too little.

**Cost.** A timer whose tick falls into a short restart is late by up to 35 s without a charge.
