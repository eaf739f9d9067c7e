# A rebuilt index lists a tip again

Found by the random fault schedule 21001017.

**Open.** After most disks were erased, an epoch discarded the history, and its index began at the floor. The hour of its base stays open, so the directories listed 46 messages again. That breaks I3.
No peer delivered one twice. The [limits](../../docs/checkpoints.md#limits) describe what a desk with a gap can then deliver.

Closing that hour would refuse new tips for up to an hour. Left to try: rebuild the index also from the checkpoints of the open hours, which relays would have to keep below the floor.

Expected failure: `TestOpenSchedulesKeepThePromises`.
