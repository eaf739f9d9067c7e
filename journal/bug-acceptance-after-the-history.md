# An acceptance is reported after the history has passed the tip

Found by the random fault schedule 21001089.

**Open.** A one-way partition of 97 s outlasted a history of 54 s. A tip crossed it to the side with 8 of 15 relays, whose chain replicated it at 40 s. Its sender learned that after the heal, and reported the acceptance at 132 s.
The floor had passed the tip at 96 s, so the 7 peers of the sender's side never delivered it. P1 counts from the report, and is broken.

The checker dates such an acceptance by the chain if it takes the sender for absent. Here the sender's side is not the one that the fault names, and that rule was not extended.

Left to try: fail a tip whose listing is below the floor when its sender finds it. That would report tips as failed that nearly every desk has delivered, and invite a second submission.

Expected failure: `TestOpenSchedulesKeepThePromises`.
