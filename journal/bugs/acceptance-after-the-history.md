# An acceptance is reported after the history has passed the tip

Found by the random fault schedule 21001089.

A one-way partition of 97 s outlasted a history of 54 s. A tip crossed it to the side with 8 of 15 relays, whose chain replicated it at 40 s. Its sender learned that after the heal, and reported the acceptance at 132 s.
The floor had passed the tip at 96 s, so the 7 peers of the sender's side never delivered it. P1 counts from the report, and is broken.

**Fixed.** A sender that has missed the moment of acceptance awaits a fresh checkpoint, and fails the tip as unconfirmed if the floor has passed it. The price is that a tip
which nearly every desk has delivered is reported as failed, as it already was if the sender had missed the listing too. The checker again counts P1 from every report, and its invariant 8 permits this failure.

The schedule is `acceptance-after-a-partition-with-gaps`, and the reproduction `core/removed_tip_is_accepted`.
