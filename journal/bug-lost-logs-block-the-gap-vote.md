# Relays that had lost their logs never became ready

Found by random fault schedules, in the new rules for gaps.

Three of eight relays had lost their logs, and two were offline. Claims and denials each stayed at 37%, so every vote began again. But a relay claims its loss, and is not ready, until its own vote ends.

After an undecided vote, a node that has lost its log now takes the claim as proven and records a gap. That needs over 57% of the relays to claim or be silent, so liars within the bound cannot cause it. The gap may be needless.
By reading, the other nodes' votes can stay undecided until the offline relays return; they are ready meanwhile.

Test: the schedule `lost-logs-block-the-gap-vote`, which failed on 3 of 13 seeds before and on 0 of 25 after. It has run only in the simulator, and has had no independent test.
