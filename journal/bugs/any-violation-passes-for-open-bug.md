# Any violation passed for an open bug

**Found by** an independent review of the checks. With a panic in the outbox, all four open schedules still failed "as expected".

**Cause.** The test counted kinds of violation, and a panic becomes one.

**Fix.** Each open schedule names its violations, and any other fails the test. It tries several seeds, because any change of the core moves a run: the four schedules showed their bugs with 1 of 6 to 1 of 16 seeds.
A fault scenario's known bug needs a pattern too.

**Test.** `TestOpenScheduleMatchesOnlyItsOwnViolation`.
