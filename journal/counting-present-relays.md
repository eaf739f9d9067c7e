# Counting only the relays that are present

## Problem

Majorities and the bitmap's limit counted every enrolled relay. A study of d30afc45 found the margin over the design's faults to be 5 points, which abandoned
and part-time desks use up. The same scenarios at 12cab0e2, simulated among 1,000 desks with seed 1:

| Case | Result |
|---|---|
| 25% offline, 20% dropping | p50 7.4 s, p99 28 s |
| 45% stop, nobody drops | 324 of 838 tips refused, p99 94 s |
| A start with 45% offline | Nothing accepted |

## The policy

The operator's node probes each relay and standby once a minute, and `core/presence` turns the answers into roster changes.
[The manual](../docs/membership.md#relays-and-standbys) has its rules and invariants. These choices had alternatives:

| Choice | Alternative | Why not |
|---|---|---|
| The roster carries the set | The directories sign an active set | A second signed set of relays, with its own activation. Every count and pool already follows the roster. |
| The operator's own probes | The monitor's bitmap | A corrupt monitor could remove honest relays for good. The operator can sign any roster anyway. |
| UDP probes from the node | The TLS calls of `operator list` | 833 handshakes a second among 50,000 relays, none to a relay behind NAT, and no code in common with the simulator. |
| A mean absence, like Tor's weighted uptime | The set that was absent in the week's worst survey | That measures correlated outages directly, but one accident would shrink the set for weeks. It also stores who was offline at one moment. |
| Part-time desks fill a quarter | Demote them all | Colluders would be 40% of the relays all day if half of the desks are part-time, and are 30% by day instead. |
| Demote from an eighth absent on | Demote every absent relay | The leak budget already assumes an offline tenth, and would count it twice. |

Reacting is not enough. A change needs a majority of the relays in force, so a half that stops at once can never be demoted afterwards. The set must be chosen so that it
survives the next evening. For the same reason a survey with only a half present must count toward the uptime, although it permits no change.

All times count surveys. An outage of the service or a step of its clock thus demotes nobody, and tests compress the times with one flag.

The stored history has two bytes per relay, an age in hours and a mean. Uptime points to senders, so it has no time of any outage.

## Wrong guesses

- **One survey with a majority seemed enough for a change.** In the simulator, the first survey after a long outage of a half demoted the 15 of 60 relays that returned a
  second later than the others. A change now needs ten such surveys in a row.
- **A promotion seemed harmless for the gap of a new epoch.** An appointment rules out a loss if half of the relays have run since the last checkpoint, and a promoted standby has run without
  having been in any majority. Each roster with a promotion now raises that count.
- **The service could not leave a night start.** It publishes only after its node has proven a majority, which a sample rarely does at 55%. A survey is a census, and now counts as that contact.

## Measured

Simulated among 1,000 desks with seed 5701. The policy ran over the days before each run, and in `part-time.toml` also during it, 30 times faster.

| Scenario | Relays | Result |
|---|---|---|
| `abandoned.toml`: 24% offline, 20% dropping | 760 | 992 of 992 accepted, p50 3.5 s, p99 8.0 s |
| `part-time.toml`: half stop every evening, 20% watch | 666 by day, 500 at night, then 625 | None of 1,988 refused or lost. p99 8.3 s in the evening, 8.2 s at night and 11.5 s in the morning. 14 tips of desks that had stopped were still deferred |

Again at 624380c9, with stripes and outbound relays, on new seeds:

| Scenario | Seed | Result |
|---|---|---|
| `abandoned.toml` | 5711 | 967 of 967 accepted, p99 8.4 s |
| `part-time.toml` | 5711 | 2 of 1,978 refused, none lost. p99 9.1 s in the evening, 8.8 s at night and 12.0 s in the morning |
| The same with half of the honest desks behind NAT | 5712 | 6 of 2,060 refused, none lost. p99 12.5, 12.4 and 15.6 s |
| 45% stop at once, without a history or a survey | 5712 | 266 of 820 refused, p99 78 s, about as before. Only a demotion ends that |

With slots of 100 ms, at 48ae8b6c:

| Scenario | Seed | Result |
|---|---|---|
| `abandoned.toml` | 5751 | 963 of 963 accepted, p50 2.9 s, p99 7.6 s |
| `peak.toml` with 24% offline for 300 s on average, at 25 tips/s | 5752 | 967 of 970 accepted, and the senders of the others had stopped. p50 2.8 s, p99 7.0 s |
| `part-time.toml` | 5753 | 2 of 2,031 refused, none lost, 12 still deferred. p99 8.9 s in the evening, 8.8 s at night and 12.6 s in the morning |

**With half of the desks as relays, the model no longer covers a single tip.** Real desks then warn `too_few_relays` for the night, and take an anonymous tip only with its sender's
consent. The simulator does not model consent, so these runs stand for senders who give it. By day, with two thirds as relays, none is needed.

On real processes, with a survey every 500 ms, a network of ten keeps accepting after four and then a fifth relay have stopped, and promotes them again. A network of eleven with four directories that
starts with five relays offline demotes them and accepts.

## Offline relays and the bitmap's limit

A demotion takes 25 minutes or more, so it does nothing for a sudden outage, or for desks that come and go every few minutes. There the fault was the bitmap's single limit of 35%:
with 24% offline, the monitor could exclude only 11 of the 20 points of droppers.

The limit exists because a corrupt monitor could leave only colluders. Leaving out a relay that is really offline does not help it, so the monitor now states the offline share,
and a countersigner confirms it from 1,024 probes of random relays. A confirmed share beyond a tenth raises the limit, up to half.

- **Raising the limit for the operator's node alone** was simpler, but that node can be the corrupt monitor.
- **Refusing to countersign an unconfirmed list** needed no new field. It would have withheld bitmaps for the first seconds of every large outage, when they matter most.
- **Letting each sender verify** would give senders different pools, which marks their routes.

`peak.toml` among 1,000 desks with 24% offline, outages of 300 s on average and 40 s of load, seed 5703, before and after 9e479cbe:

| | p50 | p99 | Tips retried, of 1,059 |
|---|---|---|---|
| One limit | 7.1 s | 23.0 s | 548 |
| Confirmed offline share | 3.3 s | 7.6 s | 22 |

At 624380c9 the p99 was 7.5 s (seed 5711), and 7.1 s among 4,000 desks (seed 5712). It was not run among 50,000.

A corrupt monitor can still accuse a quarter of the relays, as with an offline tenth. With 24% offline it can thus leave out 49% instead of 35%, but the added ones would have forwarded nothing.
That attack, with three failed bursts and seed 5704, named 0.4% (upper end 1.3) of 550 tips, and 0.5% (1.6) under the single limit. Channels pay for the smaller pools, and desks ask for consent once
the model no longer covers a single tip.

## Left open

- The first evening of a network whose half stops at once halts acceptance until the morning. A desk that has been full-time for a week needs about three nights to count as part-time.
- While the operator's service is down, the set stays as it is.
- The set never falls under 45% of the desks, so a network in which few desks can relay demotes none. Abandoned desks still count as members until the operator revokes them.
