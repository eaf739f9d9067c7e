# One member kept a node's tips pending

An independent test with a misbehaving member found it, by announcing that node's forged entry first and answering no query.

**Cause.** A repair asked only its first announcer, so the honest node's link was never declined.

**Fix.** It asks every announcer, and a link that leaves a query unanswered for 10 s is closed.

**Test.** `TestSilentAnnouncerDoesNotPreventTheDeclineOfAnother`.

**Failed attempt.** At first the later announcers voted too. A link and its replacement then made five votes out of four.
