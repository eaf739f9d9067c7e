# A new epoch lost an accepted tip without a gap under a roster that `appoint` did not count

**Found by** two leads from reading [the earlier fixes](pending-roster-hides-loss.md), and by the search for the same mistake.

**Invariant.** `appoint` rules out a loss only if the relays that have run since the head are half of every roster that can have been in force since then.

| Symptom: a lost majority has accepted a tip, and the others have neither that nor a gap | Cause | Fix |
|---|---|---|
| A cut-off service revokes two of seven relays, and its side of three accepts. It is lost, and a backup is restored | No remaining node has that roster | After a restoration, all relays but two must have run, because three are a majority of the smallest roster |
| Four relays join after the backup, and a pending roster makes them readers | A skipped roster counted only relays and revoked members | Each member with a new key counts, and all but two must have run |
| `appoint` runs before `recover`, or with outdated rosters, or the node has replaced the backup's roster | The stored rosters were taken for all | The gap is certain |

**Tests.** `TestAppointmentRecordsALossUnderAnotherRoster` has the first two on processes, where both failed before. `TestRelayCountsRuleOutNoPossibleLoss` is a model of backups, restorations, revocations, new keys and roles, and
skipped, pending and unspread rosters. All of its 12 seeds failed before. It also checks that a registry which has signed every roster needs no more than half of the largest.

| Considered, without building | Why not |
|---|---|
| A gap after every restoration with a lost quorum | A new relay gets no roster in a minority, so the known relays are evidence enough. Each plain restoration of a single directory would get a needless gap |
| A cut-off service publishes no change of the relays | A partition can begin just after the signature, and revocations would wait |
| A relay count in each checkpoint | It changes the wire format, and does not show a later roster |

**Wrong guesses.** A relay of a pending roster seemed to count as a witness of the roster before, but its node starts only at the activation. The first version required all relays but one. The model showed that a roster has at least four, and that a roster which is stored twice counted as a skipped one.

**Cost.** If a restoration coincides with a lost quorum, two further relays that are down or have restarted give every desk a gap, where half were needed. Above 128 relays the gap is then certain, because a sample cannot show that all but two have run.
A power failure of the operator's host counts as a restoration until its next roster. [New readers](new-readers-cause-a-gap.md) can cause a gap too.

**Limits.** A service that was told `recover --no-network` while it was merely cut off can form a second network from new relays, which the guide warns of. If that network is lost, nothing records its tips.
The rule also takes a member that both rosters revoke with one key for no relay in between, although `readmit` may have listed it. The relays that only a merged fork lists are not counted.
A second restoration before any `appoint` can forget the first, if the host between them was cut off or rotated its key, and so left no gap of serials.
