# A snapshot of a whole desk can reuse a sequence (open)

This is what remains of [the reused sequences](bug-restored-outbox-reuses-sequence.md). A snapshot that includes the nonce file and keeps its birth time passes for the latest state.
If the lost state had signed a broadcast that the search cannot find, the channel signs that sequence again.

**Why no fix is possible.** Take two runs. In one, the desk stops and starts. In the other it is copied, sends a broadcast that a colluder withholds, and
is restored. The starting process reads the same bytes and gets the same messages in both, so it continues the channel in both or in neither.

**Nor can the readers avoid it.** Let the colluder release the withheld broadcast to some nodes just before the new one reaches them. Those deliver it, because they cannot tell it from
a broadcast that will be accepted. The sender and its neighbors see nothing of that, and accept the new one, so P1 makes those nodes deliver it too. They have the sequence twice, or lose an accepted tip.
Readers do see the repeated sequence, with two IDs.

| Option | Result |
|---|---|
| Store the nonce file's birth time | Kept. It notices a desk that was copied file by file, but no disk image. The change time would also end channels at a `chown` |
| Fail pending broadcasts unsent after a time gap | Built and removed. It passed the reproduction below, which restores two snapshots in reverse order. But a desk that was merely off for longer than retention then lost its pending tip, which is otherwise delivered |
| End all channels at every start | Not built. A desk restarts for each upgrade |
| Readers drop a sequence that they have | Not built. It loses the accepted tip, and any member could split the network with a fork |
| Skip sequences at every start | Not built. Two restorations of one snapshot skip alike, and readers would get a gap at each restart |

`TestMachineSnapshotReusesTheSequenceOfAWithheldBroadcast` and `test/repro/core/machine_snapshot_reuses_sequence.py` show the bug. Overwriting the nonce file after
such a restoration avoids it.
