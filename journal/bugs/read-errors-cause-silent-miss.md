# Read errors let liars advance a node's progress

Random fault schedule 9004058 found it.

**Cause.** While lookups failed, only the links that offered nothing looked complete, and rotation collected five of them.

**Fix.** No progress is stored while a lookup fails, and a failure of over 4 s is followed by [the vote on a gap](returning-relays-deny-gap.md).

**Test.** `TestLiarsDoNotAdvanceTheProgressWhileLookupsFail`, and the schedules `colluders-vouch-while-reads-fail`, `acceptance-while-reads-fail` and `retention-ends-the-vetoes`.

**Failed attempt.** Holding the progress only while an unchecked offer existed failed the second schedule, because the offer ended with its link. The node now repeats one
failed lookup until it succeeds or its message expires.
