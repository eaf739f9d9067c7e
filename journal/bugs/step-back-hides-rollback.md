# A step back of the clocks hid a rollback

Random fault schedule 9009372 found it: all 9 peers lacked accepted tips without a gap.

**Cause.** Append times were raised to the previous one, so the watermark saw no difference. A stored moment in the future also hid the loss, and counted again once time had passed it.

**Fix.** A raised append time is 1 ns later than the previous one. A node claims its loss whatever the stored moment, and discards that moment once the step is proven.

**Test.** `TestWatermarkShowsARollbackAfterAStepBack`, and the schedules `loss-denied-before-time-is-proven`, `cut-off-while-time-steps-back`,
`time-passes-a-moment-from-before-a-step` and `time-steps-back-to-a-stored-moment`.
