# After a restart, closing an exhausted channel left its tag on the disk

An independent test of [the first fix](closed-channel-tag-stays-on-disk.md) found the tag and all IDs after `DELETE` and a clean stop.

**Cause.** An exhausted channel stored its tag only while a broadcast was pending, so the closure found none of its final records.

**Fix.** It stores the tag while any record has it, and the concealment of the last record erases it. The test is
`TestTagOfAnExhaustedChannelGoesWithItsLastRecordOrItsClosure`.

**Cost.** For that time, the file links the name's hash to the tag.
