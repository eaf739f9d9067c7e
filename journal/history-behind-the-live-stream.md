# A silent loss behind the live stream

## Problem

In `peak.toml` at 50,000 peers, one of the returning peers lacked 2,944 tips for good and showed no gap. The random fault schedules had not found it, probably because
their histories take too little time to download. The peer lacked exactly what was logged between its crash and 30 s before its return.

Droppers announce nothing and claim that the peer has everything. They hold 5 of the 8 outbound links of over 1% of the peers, and so a quorum. The only
defense was that a link which had supplied history within a second held back the stored `CompleteUntil`. But a long history now waits behind the live
stream, which starts 30 s back. The honest links supplied only live messages, the peer stored the present as complete, and once its links were replaced, nobody offered the rest.

## Options

`return-at-peak.toml` has 120 such returns, besides churn. Each build ran seeds 2 to 11.

| Rule | Runs with a loss |
|---|---|
| As before | 8 of 10 |
| Live messages count as supply while the link has history left | 0 of 10 |
| And every outbound link with history left holds back the stored value while any link supplies | 0 of 10 |

The second rule seems to add nothing. But the first release, which has no such live stream, lost tips in 1 of 4 runs too. The likely cause is an honest link
that supplies nothing for a second while others do the work, which that rule covers. So both are in.

Holding back the stored value for every unsettled offer was not tried. An orphan in a neighbor's history could then keep it stale without limit.

## What remains

The defense still needs an honest outbound link, and some supply in every second. A peer without either believes a quorum of liars.
