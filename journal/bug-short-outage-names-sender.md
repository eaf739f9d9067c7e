# Open: a tip that is pending during a short outage leaves just after its desk returns

Found while measuring [renewal](bug-withheld-tip-fails-before-expiry.md). Every release has it.

**Cause.** A tip is deferred only if its hour has passed. Otherwise it leaves a fixed few seconds after the restart. It looks like any other tip, but colluders that always guess the desk
that has just returned are right for it. With the outbox's delays and a model of 10 returns an hour, as among 1,000 members, that is 99.8% of such tips. The model omits the variation of a start.

| Option | Result |
|---|---|
| Defer after every restart | The long deferral keeps P4 in the same test, but would delay a tip by up to 7.2 hours for a restart of seconds. Not applied |
| Defer by a minute | 92%, calculated |

Expected failure: `TestGuessAmongReturnedDesksRarelyNamesTheSenderAfterAShortOutage`.
