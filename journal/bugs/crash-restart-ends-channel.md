# A crash with an immediate restart ended active anonymous channels

An independent test of [an earlier fix](immediate-restart-ends-channel.md) killed 12 desks among 1,000 members. All had caught up after 8 s, and all lost their channels.

**Cause.** An outage counts from the last checkpoint, which was up to 10 s old at a crash. That left 5 s of the 15 s from which it is charged.

**First fix.** A desk whose channel can be charged stored its time every 3 s. An outage of 12 to 15 s could still be charged, and a second restart during the check of the channels counted the first one's fixed wait.

**Second fix.** It stores its time every second, also during that check, so each restart is an outage of its own. Outages under 15 s are stored too, so that the rule for timers still sees a crash loop.
Exempting that last second was built and removed, because it left real outages of 15 s uncharged.

**Cost.** Such a desk writes its outbox once a second while it is idle. A crash overstates its outage by up to 1 s.

**Tests.** `TestCrashIsChargedByTheDurationOfItsOutageAtAnyAgeOfTheCheckpoint`, `TestSecondRestartDuringTheSearchIsNoOutage` and `TestChannelOutlastsARestart/Among1000Members`.
