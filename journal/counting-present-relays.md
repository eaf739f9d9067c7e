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

On real processes, with a survey every 500 ms, a network of ten keeps accepting after four and then a fifth relay have stopped, and promotes them again. A network of eleven with four directories that
starts with five relays offline demotes them and accepts.

## Left open

- The first evening of a network whose half stops at once halts acceptance until the morning. A desk that has been full-time for a week needs about three nights to count as part-time.
- While the operator's service is down, the set stays as it is.
- The set never falls under 45% of the desks, so a network in which few desks can relay demotes none. Abandoned desks still count as members until the operator revokes them.
