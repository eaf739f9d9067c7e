# Open: A rebuilt index lists a replay again after a short history

Found by the random fault schedule 21001017. After most disks were erased, an epoch's index began at the floor. The hour of its base stays open, so the directories listed 46 messages again.
No peer delivered one twice, but a desk that had skipped a channel's start with a gap could deliver it after its successors.

Directories without the index cannot tell a replay from a pending tip of the same hour. They must take both or neither.
Nor can they ask: take a run in which a single tip was listed and then passed by the floor, and one in which it reached every relay but no directory. In both, each relay has delivered it, and has no checkpoint that names it.
The headers differ only in hashes and counts. The tip must be listed in the second run, so it is listed again in the first, unless the checkpoints below the floor are kept.

| Option | Verdict |
|---|---|
| Close every hour before `BarHour` | Built and discarded. It drops each pending tip that has spread, and each one that a discarded history offers again. In 8 seeds of the schedule, 1,798 of 2,974 tips were accepted instead of 1,952, and 11 failed instead of 7. One tip that is signed for the next hour would also close all hours that a sender may use |
| Keep the checkpoints of the open hours below the floor | They are lost with the same disks, and a rebuild that lacks one never ends. An epoch would also need a new field for the start of that index |
| Let the floor pass no tip until its hour has ended | Built in 2f437e55, and reverted. It removed the second listing, but a history of 1 MiB had 2.2 MiB after 1,000 tips and kept growing. The default history lasts 70 minutes at the peak rate, so relays would need up to 6 GB in place of 3.5, or the chain would have to stop |
| Make the second position harmless | Chosen |

**Invariant.** A desk never delivers a message that one of its channel gaps has skipped. It stores those gaps before it delivers the successor, for as long as a rebuild could leave their hours open.
The table has the last 4,096, and stays empty in a network whose history exceeds about two hours.

I3 therefore holds from `IndexStart` on, and the checker was changed to that. P2 and P3 are checked as before.

Tests: `TestMessageThatARebuiltIndexListsAgainStaysBehindItsChannelGap`, and the schedule `rebuilt-index-lists-again`.
Expected failure, for the second listing: `TestRebuiltIndexListsNoReplayAfterAShortHistory`.
