# Partly open: a crash with an immediate restart ended active anonymous channels

An independent test of [an earlier fix](bug-immediate-restart-ends-channel.md) killed 12 desks among 1,000 members. All had caught up after 8 s, and all lost their channels.

**Cause.** An outage counts from the last checkpoint, which was up to 10 s old at a crash. That left 5 s of the 15 s from which it is charged.

**Fix.** A desk whose channel can be charged stores a checkpoint every 3 s. Exempting 10 s after a crash was rejected, because real outages of up to 25 s would then be free.

**Cost.** Such a desk writes its outbox over three times as often while it is idle.

**What remains.** An outage of 12 to 15 s can still be charged after a crash, because the node cannot know when in those 3 s it stopped. Exempting them would leave real outages of up to 18 s uncharged.
A second restart during the check of the channels counts the first one's fixed wait as an outage, which once ended 1 of 4 channels. Storing the time spent in that wait would fix it, and was not built.

**Tests.** `TestCrashIsChargedByTheDurationOfItsOutageAtAnyAgeOfTheCheckpoint` and `large/crash_restart_ends_channel`.
Expected failures: `TestCrashWithAnOutageOf14SecondsIsNotCharged` and `TestSecondRestartDuringTheSearchIsNoOutage`.
