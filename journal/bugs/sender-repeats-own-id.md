# Partly open: a dishonest sender can have its own tip delivered twice under one ID

This is a price of [renewal](withheld-tip-fails-before-expiry.md), and was known when that was designed. It takes a modified program and the tip's key, so nobody can do it to an honest desk's tip.
Such a sender could always deliver one text, tag and sequence twice under two IDs. We kept renewal, because the bug before it lost honest desks' tips.

**Cause.** The ID of a renewable message bounds none of its hours. A sender can sign a version whose hour is before the original's, which the original's lookup omits, or one for a time at which the key has been dropped.

**Partial fix.** A node stores the IDs of the last 65,536 renewed messages, whatever their age, and delivers no original of those early. This needs no disk read for an honest message.
While that table was in memory and only widened the lookup, a restart of the reader or a wait of two days sufficed. The tests are `TestOriginalIsRejectedAfterABackdatedVersion` and
`TestOriginalIsNotDeliveredAfterARestartOrTheRemovalOfItsRenewedVersionsKey`. On real processes it passed one run of [a sender that lowered hours by mistake](renewal-lowers-hour-and-duplicates-tip.md).

An independent test bypassed that with a successor, whose ID does not commit to its hour: its originals for 10 ascending hours were all delivered. A successor is now delivered by its position, or else after a search of all hours.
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

**With checkpoints,** the directories list no ID twice, so a renewed version or a successor is repeated only if they are down and the reader has dropped the key. An honest desk that
[cannot know that its tip has left](deferred-tip-expires-unsent.md) therefore renews it after such a gap only while checkpoints arrive, which leaves an outage that begins between that and the release. An original first message is still delivered before any verdict, because waiting for one would add about a second to every tip.

**Why the rest stays.** A tip that has never left is renewed under its ID however long it has waited. So a reader without directories must remember every ID for good, or refuse renewed tips, or risk a repeat.
We risk the repeat, which gives a dishonest sender nothing that a second ID would not.

Expected failure: `TestDishonestSenderCannotHaveAnIDDeliveredTwice`.

**Also rejected, on paper.** A hash chain from the original's hour to a fixed last hour would prove that no version is backdated, within the present 16 bytes. But each node would compute one hash per remaining hour for every tip,
released messages lack the proof, and the repeat without directories would remain. Searching all hours only once the table has overflowed would be permanent after a day at the peak rate.
