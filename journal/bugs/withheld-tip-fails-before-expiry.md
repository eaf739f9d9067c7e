# A tip that waited through an outage failed unsent

Found by an independent review of changed tests.

**Symptom.** From 1,000 to about 13,000 members, an unsent tip whose signed hour passed during an outage was [withheld](signed-hour-names-sender.md) and erased, because that hour would have named its desk.
Random schedules 59 and 164 showed it.

**Cause.** The ID covered the hour, so the tip could only leave with that hour or not at all.

**Fix.** Anonymous messages of such networks are *renewable*: their ID omits the hour, and the desk signs the tip again after its deferral. Inboxes deliver the first version that arrives.
[The signed hour](../signed-hour.md#renewal) has the options and the reasons.

**Failed attempt.** `large_network_rules` was first made to stand for 50,000 members, so that the generator no longer drew this case. A review rejected that as a changed workload.
The generator now gives half of those schedules 2,000 members, and both schedules are ordinary regressions.

**Tests.** `renew_test.go` of the outbox, `version_test.go` of the inbox, gossip and tokens, and `renewable_test.go` of the message format. Thirteen single changes that disable a part each fail one of them.
On real processes, `core/withheld_tip_fails_before_expiry` has 1,000 members, of which 60 run, and `core/kept_version_is_delivered_once` lets a relay release the first versions after the renewed ones.

**Anonymity.** The estimator `signed_hour` now takes every renewed message to have waited. Each row is one run.

| Run | Named, with the 95% interval |
|---|---|
| `anonymity/returning-desks.toml`: all 145 tips wait, and desks return as often as among 1,000 members. All were delivered | 4.8% (2.4 to 9.6), too few to decide P4. Of 5 retried tips, 1 was named |
| `controls/signed-hour.toml` with `large_network_rules` and a warm-up of 12 s. None failed, where 83 had | 4.1% (2.2 to 7.6), by `crossing`, among 128 peers |
| `TestGuessAmongReturnedDesksRarelyNamesTheSenderAfterALongOutage`: the outbox's delays and a model of the returns, without any evidence from trees | 3.3% (up to 3.6) |

`treecast-lab leaks scenarios/leaks.toml` reports 0.003 bits each for uptime and for a cell at a colluding first hop, both known. The code before the fix showed only the first. That scenario has no long outage.
`long-outage.toml` says nothing about P4 for waiting tips, because only 4% of its tips wait.

**The deferral was then doubled,** to 72 returning desks. By calculation, 36 leave 3.3 to 3.6% before any evidence from trees, which would take thousands of samples to tell from 5%.
`returning-desks.toml` also lets a desk stop again during its deferral, which is rare among 1,000 members, so `returning-once.toml` has one tip per desk.
With both changes, 1.8% of 882 tips were named. The shorter deferral was not measured in the new scenario.

**Cost.**

- A new message format, the roster parameter `renewable_messages` and version 4 of the outbox. A first message has 16 more bytes.
- The tip waits for up to 7.2 hours among 1,000 members, and [can expire unsent](deferred-tip-expires-unsent.md) at a desk that runs for less.
- An unreadable key file of any hour holds up renewed tips and queries.
- One new tip in 256 travels in a window, and every node verifies a signature and searches all its keys for it.
- Keys stay for 8 more hours, and all have a filter: one byte each in memory, or 41 MB after 57 hours at 200 tips a second.
- One more write of the outbox per tip. A pending tip's key is on the disk, also if its channel is closed.
- [A dishonest sender can have its own message delivered twice under one ID](sender-repeats-own-id.md). During a flood each version needs a token.

**What remains.**

- A tip that has left the desk, and whose fate a time gap hides, fails as unconfirmed without a repeat. That is new above 13,000 members.
- A tip that an earlier release stored cannot be renewed. It is deferred, and leaves with its old hour.
- [Colluders that alone hold an attempt](outage-shows-in-attempts.md) see its retries stop when the desk goes down. Withholding did not hide that either.
- [An outage in which the hour does not pass causes no deferral](short-outage-names-sender.md).
