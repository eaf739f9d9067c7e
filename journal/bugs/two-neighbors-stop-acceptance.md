# Two neighbors could stop all of a desk's acceptances

An independent attempt to break [the wait for silent links](tcp-drop-minority-loses-tips.md) found it. No release had it. Two neighbors sent their frames every 4.28 s in alternation, and 6 of 6 desks accepted nothing for 90 s.

**Cause.** Each silence discarded the evidence of 4 s, and only a single silence had a bound.

**Fix.** The evidence that follows a discard awaits no link, and the silent link is not awaited for a minute. From 1,000 members on, evidence that is already late does not wait either, so that it
does not add up with the delay that four colluders can cause.

**Test.** `TestAlternatingSilencesDelayEvidenceOnlyOnce` and `TestSilenceDoesNotAddToLateAcknowledgements`.

The lab's estimators missed this leak, where an independent one named 87 of 199 channels. `mark_ends` adopts its idea, but learns without known senders.
With this fix reverted it names 34%, and the next best 1.7%.

**Cost.** A cut of TCP alone that begins during such an exemption is noticed as late as before.
