# After all clocks stepped back at a restart, tips stayed pending for an hour

Found by random fault schedules.

A node never starts before the activation of a roster that its log has passed, but looked only at the older of its two stored rosters. After three updates, most nodes then started an hour before any roster of the others.
The rule now covers both. With the earlier rules for gaps, that change made `time-passes-a-stored-moment` fail on 12 of 12 seeds; with the present ones it passes on 16 of 16.

Test: the schedule `time-steps-back-before-three-rosters`. It has run only in the simulator.

**The rest.** Network time could still settle before every roster that a sender had stored, because nodes with erased disks outvoted the others. Its tips then stayed pending until that time returned.

**Fixed.** The bound now holds at all times, and is the same for all nodes: network time is never over a minute before the activation of a roster that the chain's time has passed. An erased node learns both by gossip.
Neither a wrong clock at the operator nor one at a directory can raise the time alone. The schedule `time-steps-back-before-all-rosters` failed on 8 of 9 seeds, and now fails on none.

**Failed attempt.** A node's oldest roster was made to apply to all earlier rounds. That schedule still failed, and so did 5 of 12 other seeds, against 10 before; nodes differ in their oldest roster.
A new member that holds only a future roster would also send over pools that nobody else uses, which names it.

Two further options were weighed and not built. Fetching the older roster from neighbors would let a wrong time undo a revocation. Raising network time to a roster's time of signing
would let one wrong clock at the operator expire every pending tip, for good.

**Attempts with checkpoints.** When nodes [started after their newest stored checkpoint](majority-step-allows-replays.md), that schedule, which rolls back and erases disks, still failed on 6 of 6 seeds.
When they also started after their newest roster's activation, it failed on 4 of 6. Neither was kept.
