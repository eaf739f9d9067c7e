# Open: a sender can have its own tip delivered twice under one ID

This is a price of [renewal](withheld-tip-fails-before-expiry.md), and was known when that was designed. It takes a modified program and the tip's key, so nobody can do it to an honest desk's tip.
Such a sender could always deliver one text, tag and sequence twice under two IDs. We kept renewal, because the bug before it lost honest desks' tips.

**Cause.** The ID of a renewable message bounds none of its hours. A sender can sign a version whose hour is before the original's, which the original's lookup omits, or one for a time at which the key has been dropped.

**Partial fix.** A node stores the IDs of the last 65,536 renewed messages, whatever their age, and delivers no original of those early. This needs no disk read for an honest message.
While that table was in memory and only widened the lookup, a restart of the reader or a wait of two days sufficed. The tests are `TestOriginalIsRejectedAfterABackdatedVersion` and
`TestOriginalIsNotDeliveredAfterARestartOrTheRemovalOfItsRenewedVersionsKey`. On real processes it passed one run of [a sender that lowered hours by mistake](renewal-lowers-hour-and-duplicates-tip.md).

An independent test bypassed that with a successor, whose ID does not commit to its hour: its originals for 10 ascending hours were all delivered. A successor is now delivered only by its position.
The tests are `TestSuccessorIsDeliveredAsAnOriginalOfOneHourOnly` and `peers/original_successor_repeats_id`.

| Option for the rest | Result |
|---|---|
| Search all keys for every message | Measured on a store with 53 hours of keys: 2.1 disk reads per message instead of none, and 60 until the filters are built after a start. That is 400 reads a second at the peak rate, and a repeat after 28 hours would still succeed |
| A Bloom filter of all renewed IDs, whose hits await a verdict | Not built. It never forgets, but 1 MiB is full after about 200 million honest tips, or an hour of one member's flood (calculated). More and more tips would then wait, for good |
| Put a public range of hours into the ID, and keep the keys that long | It closes the bug, but the position in the range shows the wait. With 72 hours of slack, colluders named 4.1%, 5.9% and 10.8% of the desks that had 1, 3 and 9 waiting tips, against 3.2% now. With 24 hours it was 5.9%, 10.9% and 21.5% |
| Prove a hidden range with a ring signature | Not built. It needs about 50 more bytes in a successor, for which a cell has no room, and group operations for every message |
| Prove a hidden range with hashes, as below | Built, and not kept. Every tip could be renewed for 28 to 55 hours and no longer. But the largest successor has 4,654 bytes, where a cell of the released wire format takes 4,606, and stored renewable messages no longer parsed. Keys would stay for up to 27 more hours |

**The proof with hashes** suits the next wire version. Time is cut into periods of one renewal span, which was 28 hours in the trial. The ID covers three salted commitments, to the periods p, p + 1 and p + 2, each at its number modulo 3.
A version of period q opens those to q and q + 1, and shows only the hash of the third, which may be to q + 2 or q − 1. Any two versions open a common one, so their periods differ by at most 1. It takes 48 bytes.
Closing the bug also needs the renewed keys on disk, and the rejection of every renewable message without that proof.

The shares are from a Monte Carlo run outside the simulator, with 20,000 outages each, among 1,000 members of which a tenth are down for 8 hours on average.

**With checkpoints,** the directories list no ID twice, and a renewed version or a successor is [delivered only by its position](unlisted-successor-reorders-channel.md). So a listed tip is not repeated by a renewal
(`TestRenewalOfAListedMessageIsNotDeliveredAfterItsKeyHasExpired`). Two cases remain, and both need the early delivery of an original first tip:

| Case | Expected failure |
|---|---|
| A renewed version is listed. After 65,536 other renewed tips, its original of a later hour is delivered early | `TestDishonestSenderCannotHaveAnIDDeliveredTwice` |
| An original is delivered early and never listed. After 32,768 or more other such tips, and over 57 hours, a renewal is listed | None. `TestUnlistedOriginalIsNotDeliveredAgainAfterItsKeyHasExpired` passes without those other tips |

Such a sender can also renew a listed tip after [its listing has expired](../bounded-index.md), which takes over 91 days.

An honest desk meets the second case only if a flood makes the pools drop its tip unlisted, and the desk stays down for those hours while floods evict that key.

**Why no fix exists within the message format.** Assume that a reader delivers an original first tip without the directories, and that its state per member's tip is not permanent.

1. A renewed version hides its original's hour, so nothing bounds the time between two versions, in either order.
2. Let a member have n tips delivered in one version. For each, it holds another version that becomes valid at a time of its choice.
3. The reader must refuse each of those, and deliver new tips, which look the same. If two sets of n IDs left it in one state, it would refuse all IDs of their union. A state of b bits thus refuses a share of
   about 2^(−b/n) or more of all new tips, which approaches all as n grows.

So a reader repeats IDs, or loses early delivery for good, or keeps a table that one member can grow for ever: 276 MB a day at 200 tips a second and 16 bytes a key, at every desk and outside its retention.
The last two are worse than the repeat, which gives a dishonest sender nothing that a second ID would not. In the second case, refusing would also lose an accepted tip. Only the proof with hashes removes premise 1.

**Also rejected, on paper.** A hash chain from the original's hour to a fixed last hour would prove that no version is backdated, within the present 16 bytes. But each node would compute one hash per remaining hour for every tip,
released messages lack the proof, and the repeat without directories would remain. Searching all hours only once the table has overflowed would be permanent after a day at the peak rate.
