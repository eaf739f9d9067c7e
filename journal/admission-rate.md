# One admission rate, from what the relays' uplinks carry

The rules are in [the protocol](../docs/protocol.md#overload). They replace [the earlier controls](overload-control.md). Figures are single simulator runs unless stated.

## Problem

At d30afc45, `overload-with-churn.toml` had 2,251 late deliveries with seed 91807. The meter counted tips, so small ones were refused from 500 a second on, and large ones were admitted far beyond thin uplinks.
It learned of those only from a backlog of 8 s. Each node had its own estimate, so the others filled what one gave up. And it inferred shedding from IDs, which [senders choose](bugs/chosen-ids-fake-overload.md).

## Where the rate comes from

| Source | Verdict |
|---|---|
| The checkpoints publish it | Not built. It needs a header version, ends with the directories, and lets a corrupt leader set it |
| Relays report their load, and nodes integrate it | Not built. A load follows admission after 5 s, so the loop can oscillate |
| **Relays report the rate that would fill their uplink** | It hardly depends on the load, so it is known before an overload. Nodes probe 8 random relays a second anyway |

The median lies between the 36th and the 64th percentile of the honest values if 22% of the answers lie. In the test's model, a quarter of liars with any report cause no refusal at 200 tips a second, and keep an overload within
75 to 115% of the capacity. Colluders that really download more do lower it, up to the third of the offers that each link may request. That was not measured.

Relays also report their probability. A node divides the arrivals by the median of those, and not by its own, or the nodes' values would drift apart and a restarted one would stay at 1.

## The hidden demand

Arrivals divided by the admitted share give the demand only while everything arrives. Saturated uplinks, shedding leaves and full trees all hide it. The first rows are from the fluid model in `meter_test.go`,
with a fivefold demand on 20 Mbit/s. The others are from a shortened `overload-with-churn.toml`, whose uplinks carry about 100 tips a second.

| Version | Result |
|---|---|
| Back off once the mean rate reaches the ceiling, and double back | Reacts after 11 s, with a queue of 36 s. With a lag 2 s longer than assumed, a twofold demand oscillates for ever |
| A fast mean for the onset; afterwards step to the estimate and hold it for one lag | 8 s and 27 s. Stable for lags of 2 to 5 s |
| That in the simulator | The relays' estimate was 170 a second at first, so the ceiling was never reached. The uplinks stayed full for 80 s, with 7,869 late deliveries |
| Relays also report a backlog, and history keeps a quarter | None late, but four pauses in 90 s, because each estimate was too low |
| **Resume with at most half; a lasting backlog caps a relay's report; chance alone causes no pause** | One pause, and then 64 to 99 tips a second |

Withholding offers, which [lowers latency](uplink-scheduler.md#latency), then hid the backlog from the neighbors' lag. So a relay also reports a full uplink.
A capacity of 80% filled 86% of the spare upload, because droppers report high values, and 7 of 8 seeds of `overload-starves-history.toml` were late. It is now 75%.

**Flash crowds** needed the IDs because leaves hid them too well. Leaves now release 1.5 times the capacity, so a crowd is an excess like any other, and faking one takes a real flood.
Its retries would still come in one wave, so they are spread over up to 16 rounds.

**Floods** do not follow the probability, and the first version refused half of the honest tips during one. Once tokens are required, tips without one no longer count as demand.

**Small tips** count down to 40% toward `max_broadcast_rate`. Raising that parameter instead would have raised the cover of middle-sized networks, and doubled the least download budget.
The directories adopt the discount like their other parameters, in two bytes that were always 0, so stored logs replay unchanged. A desk with the least download budget can exceed it beyond 600 tips a second.


## Results

The seeds 720001 to 720005 were fixed beforehand. The runs precede the last two changes: the earlier report of a flood, and the pause of cells that exceed an uplink.

| Scenario | Runs | P1 and P5 | Refused | Submission to 99%, p50 |
|---|---|---|---|---|
| `morning-return.toml`, seed 40417 | 1 | Kept; before, 7,524 late | 0.4% | 2.9 s; before, 4.3 s |
| `morning-return.toml` | 5 | Kept | 0.2, 1.2, 15, 19 and 20% | 2.7 to 31 s |
| `overload-with-churn.toml`, seed 91807 | 1 | Kept; before, 2,251 late | 80%; before, 78% | 9.7 s; before, 15.5 s |
| `overload-with-churn.toml` | 5 | Kept | 80 to 81% | 8.8 to 12.2 s |
| `overload.toml` with 1,000 peers, and `max_broadcast_rate` 20 for a crowd of 35 s | 4 of 5 | Kept | Under 1% | 18 to 22 s |
| `small-tips.toml` with 2,000 peers | 1 | Kept | 7 of 19,898 | 4.0 s |
| `overload-with-churn-1000.toml`, without `require_recovery` | 1 | **429 deliveries of history were late** | 76% | 24 s |

Seed 720003 of the crowd has no verdict. It was stopped after 4,000 s of drain, which only a deferral extends that far.
Of the 429 late deliveries only the first was examined. That tip took 40 s to spread in the first backlog and was accepted at 45 s, so it resembles [a late report](bugs/late-report-outruns-catch-up.md).

In the one slow mass return that was traced, the crash had taken the directories' quorum. The returning desks then fetched 12,000 pooled tips as new ones, which filled the uplinks, and refusals lasted 45 s.

## What remains

- **A burst beyond what gossip carries still causes refusals after its end.** In the model, 700 large tips a second for 10 s are followed by 4 s of refusals on uplinks of 50 Mbit/s. On 20 Mbit/s it is 13 s, because a backlog must drain. Small tips cause none.
- **An overload of feeds can cycle.** On real processes, its first backlog enforced tokens, which paused the feeds for 45 s, and they overloaded the network again afterwards. One of three runs then left a stored tip pending for over 30 s, judging by its duration.
  A relay now reports a flood only once its backlog has outlasted the feedback lag, whose gain was not measured. The feeds' own limiter remains for the same reason.
- **`thin-uplinks.toml` cannot be carried.** Its 342 honest relays have 4,500 Mbit/s beside their cells, which is 145 tips a second for 900 desks. It refused 35%, with a p50 of 17 s, most of it from the first 40 s.
  At 100 tips a second, half of the desks on 1 Mbit/s delay the acceptance by 0.2 s at the median. They get tips late themselves, because their requests wait behind their cells: 3.5 s to 99% instead of 1.3.
- **Uplinks of 10 Mbit/s lose a seventh of the default tree's cells** even without tips, so stored tips take minutes in `overload-with-churn-1000.toml`.

## Later runs

The seeds 991001 to 991005 were fixed beforehand. Runs with a star include a change that is not on main: tips get only what 1.25 times the cells leave of an uplink.

| Scenario | Version | P1 and P5 | Refused |
|---|---|---|---|
| `morning-return.toml`, the last three seeds | fd35794c | 991005 has 121 late deliveries to returned desks | 0.2 to 0.4% |
| The same, five seeds | cf28e9cd | **Two break P1** | 1.8 to 18% |
| The last three | With [fewer second requests](causes-of-retries.md) | **991004 has 28 late deliveries, and 991005 has 595** | 0.2 to 2.0% |
| `overload-with-churn.toml`, five seeds | ca84f5d9* | Kept | 84 to 85% |
| `overload-with-churn-1000.toml`, seed 720001, shortened and without `require_recovery` | a9d051b1* | Kept, and none late | 79% |
| `thin-uplinks.toml`, seed 1 | a9d051b1 | 621 busy answers count as without load. The median tip took 32 s | Not recorded |

The returned desks of the mass return finish their history within seconds of the deadline, so any change moves the verdict. The first late tip was always submitted before the crash, like [a late report](bugs/late-report-outruns-catch-up.md).

**Thin uplinks never count as full.** Tips leave the uplink idle around each batch of cells. With 41% of cells they stopped at 52%, below the 93% of the rest at which a relay reports a backlog. So admission stayed above what the relays carried,
and the thin desks fell behind for as long as the load lasted. Among 400 peers, the starred change kept them within 20 tips from 35 s on, where they had been 1,700 behind. It carried 80 tips a second instead of 135 to 155.
It has not run against the random schedules with thin uplinks, which is why it is not on main.
