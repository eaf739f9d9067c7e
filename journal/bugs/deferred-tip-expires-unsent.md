# A deferred tip expired unsent at a desk that ran only briefly

A review of [renewal](withheld-tip-fails-before-expiry.md) noted it. The second release has it with a deferral of an hour.

**Cause.** After an outage a tip waits for hours, with the warning `broadcast_deferred`. If the desk stops before that and returns after the expiry, the tip fails.

**Fixed.** A tip can be renewed for some hours after its first version has expired, but only memory said that a deferral was using them. A restart in those hours failed the tip, and so did a first return in them.
Now every outage extends the expiry, unless the tip has left and that version has expired, since the log cannot show its delivery. The deferral is not shortened toward the end, so a late return is no easier to name, but may be too late.
The tests are `TestBroadcastIsSentIfAnOutageEndsAfterItsFirstVersionHasExpired`, the two after it, and `core/deferred_tip_expires_unsent`.

**Why the rest stays.** Take a desk that runs for only t hours within its tip's lifetime, while r honest desks return per hour. If it always sends within those, colluders guess among the desks that returned in the last t hours,
and are right with probability (1 − e^−rt) / rt. Among 1,000 members r is 10, so that is 49% for 10 minutes, and P4 needs 2 hours. Relays cannot wait in the desk's place, because a colluding one sees when it gets the cell.

**Fixed with checkpoints.** A tip that has never left has no last renewable hour, and only the chain fails a tip. A desk that runs briefly draws a new deferral each time, and keeps the tip. All new messages are renewable, also in small networks.
The test is `TestBroadcastThatNeverLeftIsSentHoweverLongItHasWaited`. A message that an earlier release has signed in the fixed form still fails when its hour closes.

**A consequence.** A crash between a cell and the next sync, or a cut of the downlink alone, hides that the tip has left. The chain shows that, unless the listing has passed the floor. The desk then renews the tip.
The directories list no ID twice, but at first gave the repeat no verdict. So nodes that had dropped its key, after about 57 hours, delivered it again after 10 s.
Storing "may have left" before each first cell was rejected: it delays every tip by a write, and does not cover the downlink. The verdict "listed below the floor" now drops the repeat, and its sender fails it as unconfirmed. While the directories are down, the desk [withholds such a repeat](sender-repeats-own-id.md).

The test is `TestBroadcastThatSeemsNotToHaveLeftIsNotDeliveredAgain`.
