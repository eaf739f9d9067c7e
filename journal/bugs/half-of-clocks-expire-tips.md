# A wrong date at half of the running relays expired all pending tips

The kept schedule `schedule-1000900156` showed it after an unrelated change of gossip, and then with 14 of 200 seeds on the build before. It is beyond the fault bound: 3 of 7 relays restart a week ahead, and one is down.

**Cause.** A member does not sample itself, so each of the two groups saw 60% on the other side. The first member to step by chance tipped the network.

| Attempt | Failing seeds of 200 |
|---|---|
| A step of over a minute needs a second window | 13 |
| The member itself counts against each step | 12, and a stopped clock was corrected too slowly |
| Both, unless 24 replies in a row are over a minute away | 23. In the kept schedule the groups stayed apart for ever, even after the clocks were corrected |
| The same, but only while some relay's wall clock has the member's time | 4 |

**Fix.** The last row. **Test.** `TestLargeMinorityOfWrongClocksCausesNoStep`, and that schedule.

**Cost.** Two groups of equal size now answer busy until a clock is corrected or a relay returns. If most running relays have the wrong date, the network still adopts it. The 4 remaining seeds were not traced.
