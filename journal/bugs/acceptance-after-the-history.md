# An acceptance was reported after the history had passed the tip

Found by the random fault schedule 21001089. An independent campaign of random faults and a review of the core each found a further way.

A one-way partition of 97 s outlasted a history of 54 s. A tip crossed it to the side with 8 of 15 relays, whose chain replicated it at 40 s. Its sender learned that after the heal, and reported the acceptance at 132 s.
The floor had passed the tip at 96 s, so the 7 peers of the sender's side never delivered it. P1 counts from the report, and is broken.

**First fix.** A sender that had missed the moment of acceptance awaited a fresh checkpoint, and failed the tip if the floor had passed it over 6 s before. That left three faults:

- A tip that waited for its predecessor never counted as late, and was accepted minutes below the floor. With `history_s = 10`, a returning desk got only a gap for it.
- The 6 s were granted for a stall of the directories, after which the floor passes all positions at once. In schedule 70000043 it did so 0.2 s before an acceptance.
- A tip that nearly every desk had delivered was reported as failed, so its user might submit it again.

**Fix.** No tip is accepted below the floor, whatever has delayed it. It gets the new final state `listed` instead. So does a tip whose listing the sender has missed, once the directories set its repeat aside as listed,
or a successor is listed and replicated. That successor no longer waits minutes for its predecessor's failure.

The repeat at first reached no directory, because every node that had delivered the tip took it for a duplicate. Its sender then failed it after minutes, as in the schedule `acceptance-reported-below-the-floor`.
A node now pools a logged tip again, without delivering it, unless it is listed above the floor. A member can thus replay old tips, which costs it as much as new ones. The test is `TestRepeatOfADeliveredMessageIsPooledOnlyBelowTheFloor`.

**Rejected.** Counting the history from the first checkpoint that is known to be published would change the directories' state function within an epoch.
A field beside the state `failed` would have kept the API's list of states, but programs that submit a failed tip again would still have duplicated it.

**Tests.** `TestBroadcastThatAwaitsItsPredecessorIsNotAcceptedBelowTheFloor`, `TestBroadcastIsOnlyListedIfTheFloorPassesItWithinTheEffectDelay`, `TestListedSuccessorEndsTheBroadcastsInAGap` and the schedule `acceptance-after-a-partition-with-gaps`.

**Cost.** The API has a new state, and the outbox's file version 7. After a stall that outlasts the history, the tips of its first seconds may be `listed` instead of accepted.
