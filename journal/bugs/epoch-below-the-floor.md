# An epoch below the nodes' floor reordered a channel and left tips pending

Found by the random fault schedules 32600936 and 33000164. After a fork, the next epoch started from position 0, although the floor of some nodes had passed later positions.

| Symptom | Cause | Fix |
|---|---|---|
| A desk delivered a channel's start after its successors | Its [channel gaps](rebuilt-index-lists-again.md) applied only if `IndexStart` was above 0 | They always apply |
| A tip stayed pending until its hour closed | Every node had delivered it and dropped its early key, so none pooled the sender's repeats | Once a loss is reported, an earlier tip fails after its last repeat |

Tests: `TestMessageThatAnEpochFromTheStartListsAgainStaysBehindItsChannelGap`, `TestBroadcastWhoseListingAnEpochVoidsBelowTheFloorFails`, and the schedule `reordering-after-a-rollback-of-all`.
