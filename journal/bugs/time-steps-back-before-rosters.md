# After all clocks stepped back at a restart, tips stayed pending for an hour

Found by random fault schedules.

A node never starts before the activation of a roster that its log has passed, but looked only at the older of its two stored rosters. After three updates, most nodes then started an hour before any roster of the others.
The rule now covers both. With the earlier rules for gaps, that change made `time-passes-a-stored-moment` fail on 12 of 12 seeds; with the present ones it passes on 16 of 16.

Test: the schedule `time-steps-back-before-three-rosters`. It has run only in the simulator.

**Open.** If network time itself settles before every roster that a sender has stored, its tips stay pending until that time returns. That needs wrong clocks beyond the fault bound, and nothing is lost.
Left to try: keep older rosters and their onion keys, and restart from the one in force at the proven time. That would prolong what a seized relay can open.

**Failed attempt.** A node's oldest roster was made to apply to all earlier rounds. The open schedule still failed, and so did 5 of 12 other seeds, against 10 before; nodes differ in their oldest roster.
A new member that holds only a future roster would also send over pools that nobody else uses, which names it.

Two further options were weighed and not built. Fetching the older roster from neighbors would let a wrong time undo a revocation. Raising network time to a roster's time of signing
would let one wrong clock at the operator expire every pending tip, for good.

**Attempts with checkpoints.** When nodes [started after their newest stored checkpoint](majority-step-allows-replays.md), the open schedule, which rolls back and erases disks, still failed on 6 of 6 seeds.
When they also started after their newest roster's activation, it failed on 4 of 6. Neither was kept.

Expected failure: `TestOpenSchedulesKeepThePromises`.
