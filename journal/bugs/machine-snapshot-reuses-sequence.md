# Open: a snapshot of a whole desk can reuse a sequence if a new epoch voids its first use

This is what remains of [the reused sequences](restored-outbox-reuses-sequence.md). A snapshot that includes the nonce file and keeps its birth time passes for the latest state.
If the lost state had signed a broadcast that the search cannot find, the channel signs that sequence again.

**Why the sender cannot avoid it.** Assume what the API promises: a channel's sequences are consecutive, and the receipt and all readers show the same one. Let the channel be at sequence n − 1 when the machine is copied.

| Run | History |
|---|---|
| A | The desk is stopped or suspended for a time, and continues. It then submits N |
| B | In that time the desk submits W, whose attempts end at colluding leaves that withhold it. The copy is restored, and submits N |
| C | The desk submits W and is never restored. The colluders release W to a reader R, and W is later accepted |

1. In A and B the desk has the same disk, clock and, with a snapshot of the memory, state. Its peers act alike too, because P4 requires that honest relays cannot tell W's cells from cover. So it signs N with sequence n in both, or ends the channel in both.
2. R must deliver W with sequence n in C, by P1. Let the colluders in B release W to R likewise, while the desk is cut off and before N leaves. R cannot tell the runs apart, and delivers it.
3. N is stored by then. If readers take a second message for n, R has that sequence twice. If they do not, they lose N or W, whichever comes later, and the colluders can give each to half of them.

So a design either ends every channel at every restart and suspension, or can repeat a sequence, or can lose a stored tip at some readers. We take the third: the chain lists one of the two, and readers deliver only that one.

| Option | Result |
|---|---|
| Store the nonce file's birth time | Kept. It notices a desk that was copied file by file, but no disk image. The change time would also end channels at a `chown` |
| Fail pending broadcasts unsent after a time gap | Built and removed. It passed the reproduction below, which restores two snapshots in reverse order. But a desk that was merely off for longer than retention then lost its pending tip, which is otherwise delivered |
| End all channels at every start | Not built. A desk restarts for each upgrade |
| Readers drop a sequence that they have | Not built. It loses the accepted tip, and any member could split the network with a fork |
| Skip sequences at every start | Not built. Two restorations of one snapshot skip alike, and readers would get a gap at each restart |

Overwriting the nonce file after such a restoration avoids the second signature.

**What the outbox does with the chain.** The chain lists one of W and N, and the sender reports the other as failed. An unknown successor in a checkpoint or in the pool proves the
restoration, and ends all stored channels. Making stored channels wait for a fresh checkpoint would narrow that, and was rejected, because any restart during an outage of the directories would stop a feed.

**What the inbox does.** It [delivers a successor only by its position](unlisted-successor-reorders-channel.md). The tests are `TestSequenceIsDeliveredOnceIfTheChainListsTheOtherBranch`
and `TestSequenceThatWasSignedTwiceIsNotDeliveredWhileTheDirectoriesAreDown`.

**What remains.** A reader delivers W by its position, a new epoch voids that position, and its directories list N first. The reader must deliver N, which is accepted, and cannot take W back.
Awaiting W's replication would only narrow that, because an epoch after a lost quorum voids replicated positions too.

No rule avoids it. Let all holders of W be cut off while the new epoch starts. Its directories cannot tell that run from one without W, in which they must list N. If those holders are over 1% of the desks,
each either delivers N and repeats the sequence, or refuses N and breaks P1. Expected failure: `TestSequenceIsDeliveredOnceIfANewEpochListsTheOtherBranch`.
