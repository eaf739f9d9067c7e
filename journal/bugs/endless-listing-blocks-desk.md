# One neighbor's endless listing kept a desk that had lost its log from becoming ready

An independent test of the fixes for time gaps found it, with 1 liar among 9 relays.

**Cause.** Each page of removed keys renewed the deadline of that neighbor's claim, so the vote on the gap never ended.

**Fix.** Pages renew it only until 40 s after the catch-up and the proof. The claim is then confirmed, as for a neighbor that does not answer.

**Test.** `TestEndlessListingConfirmsItsClaim` and `peers/endless_listing_blocks_desk`.

**Cost.** A liar can still delay that desk by 50 s. An honest listing that outlasts the download of its entries by that long gives a needless gap.
