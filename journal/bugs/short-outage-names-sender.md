# Open: a tip that is pending during a short outage leaves just after its desk returns

Found while measuring [renewal](withheld-tip-fails-before-expiry.md). Every release has it.

**Cause.** A tip is deferred only if its hour has passed. Otherwise it leaves soon after the restart. It looks like any other tip, but colluders that always guess the desk
that has just returned are right for it. With the outbox's delays and a model of 10 returns an hour, as among 1,000 members, that is 99.8% of such tips. The model omits the variation of a start.

**Failed attempt.** We deferred every pending anonymous tip after any outage, by removing `hasPassedHour` from `deferStaleBroadcasts`. That hides the return, but
[loses tips](deferred-tip-expires-unsent.md) that are delivered today, so it was not applied.

| Among 1,000 members | Today | With the deferral |
|---|---|---|
| Senders named in the model | 99.8% | 1.5% |
| `core/short_outage_names_sender`: 48 real desks crash with an unsent tip, run for 2 minutes, and are off for 40 hours. One run each, on a loaded machine | All tips arrive 23 to 26 s after the start | All tips fail unsent |
| Unsent and failed of 100 tips in the outbox's fixture, if the desk runs for 10 minutes, 1, 4 or 8 hours, and returns after 2 days | Not run | 96, 83, 37 and 0 |

**Narrowed.** A returning desk now [holds](../../docs/protocol.md#the-hold) its tips in proportion to its outage, so the first tips after a return are no longer likely to be its own. That bounds how often an accusation is right.
It does not lower the share of waiting tips for which the constant guess is right: by calculation, a minute leaves 92% named and P4 needs 2 hours. The test is `TestBroadcastsAroundAnOutageLeaveUniformlyAfterIt`.

**Fixed: a second restart ended the hold** of the tips that were submitted since the return. After an outage of 14 hours among 1,000 members, 20 of 20 then left within 2 minutes, where one in 30 should.
A first fix backdated the pending tips, and so missed a restart with an idle outbox. Every desk now stores the interval within which holds end. An outage suspends and extends it, and only uptime consumes it.
Storing the drawn hold would have dated the tips' departure, and storing the outage's start would have held a desk that restarts often for ever. The outage is dated by the stored head, because `current_until` is set only at a sender.
The tests are `TestRestartDoesNotEndTheHoldOfANewBroadcast`, `TestRestartWithAnIdleOutboxDoesNotEndTheHold` and `TestStoredHoldIntervalShowsNoSenderAndEndsDespiteRestarts`.

**Why the rest stays open.** The deferral would no longer lose an unsent tip, but it would delay every tip that meets a restart by 3.6 hours on average among 1,000 members.

**Built, but not in the product.** Commit 516bab3f, which the next commit reverts, defers every anonymous tip that is pending during any outage, a full disk included. The reproduction of the full disk passes with it.
It still needs an estimator that guesses the desk that has just returned, a measurement of P4, the fault tests, and a review of the checker's new rule. The kept schedule `withheld-tip-164` had not finished after 6 minutes with it, probably awaiting a deferral.

Expected failure: `TestGuessAmongReturnedDesksRarelyNamesTheSenderAfterAShortOutage`.
