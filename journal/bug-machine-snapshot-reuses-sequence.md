# A snapshot of a whole desk can reuse a sequence (open)

This is what remains of [the reused sequences](bug-restored-outbox-reuses-sequence.md). A snapshot that includes the nonce file and keeps its birth time passes for the latest state.
If the lost state had signed a broadcast that the search cannot find, the channel signs that sequence again.

**Why no fix is possible.** Take two runs. In one, the desk stops and starts. In the other it is copied, sends a broadcast that a colluder withholds, and
is restored. The starting process reads the same bytes and gets the same messages in both, so it continues the channel in both or in neither.

| Option | Result |
|---|---|
| Store the nonce file's birth time | Kept. It notices a desk that was copied file by file, but no disk image. The change time would also end channels at a `chown` |
| Fail pending broadcasts unsent after a time gap | Built and removed. It passed the reproduction below, which restores two snapshots in reverse order. But a desk that was merely off for longer than retention then lost its pending tip, which is otherwise delivered |
| End all channels at every start | Not built. A desk restarts for each upgrade |

`TestMachineSnapshotReusesTheSequenceOfAWithheldBroadcast` and `test/repro/core/machine_snapshot_reuses_sequence.py` show the bug. Overwriting the nonce file after
such a restoration avoids it.
