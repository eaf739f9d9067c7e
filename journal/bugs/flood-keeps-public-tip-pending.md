# Open: a flood keeps a stored public tip pending

**Found by** an independent review, in random schedules with public channels. A stored tip stayed pending for the 20 minutes of the drain.

**Symptom.** Feeds store tips at the start of a partition, and one member's flood begins before it ends. With each of 4 seeds, 1 to 12 tips are still pending 5 minutes after the partition.

**Likely cause.** Public channels pause while the network rations broadcasts, and that includes a tip that is stored but not yet listed. One member can keep the rationing on. This was not traced.

**No fix was tried.**

Expected failure: `TestOpenSchedulesKeepThePromises`.
