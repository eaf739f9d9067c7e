# One member kept a tip from chosen relays

An independent test with a misbehaving member found it, by withdrawing an offer and repeating it in the same frame.

**Cause.** The same link was asked again at once, before any other had its turn.

**Fix.** A peer that has withdrawn a message is asked again only two request timeouts after the last withdrawal by anyone.

**Test.** `TestRepeatedWithdrawalDelaysNoMessage`.

**Failed attempt.** Treating a timeout like a withdrawal delayed messages whose only holder was slow.
