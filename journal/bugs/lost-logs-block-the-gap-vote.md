# Relays that had lost their logs never became ready

Found by random fault schedules, in the new rules for gaps.

Three of eight relays had lost their logs, and two were offline. Claims and denials each stayed at 37%, so every vote began again. But a relay claims its loss, and is not ready, until its own vote ends.

**Failed attempt.** After an undecided vote, a node that had lost its log took the claim as proven. Further random schedules then found needless gaps and failed tips when only a fifth
of the logs were lost and the other relays were merely down.

**Fix.** After an undecided vote, such a node is ready. It keeps its claim, and the vote continues until enough relays have returned.

**Test.** The schedules `lost-logs-block-the-gap-vote`, `few-logs-lost-during-an-outage` and `few-logs-lost-while-most-are-down`. They have run only in the simulator.

**Cost.** Until the vote ends, the node stores no progress, and its stored channels answer busy.
