# Open: attempts can still show that a tip's desk went down

Found while designing [renewal](withheld-tip-fails-before-expiry.md), which hides only a wait of which nobody has seen the start.

**Colluders that alone hold an attempt see its retries stop** within seconds of the desk's stop, and so does everybody if a successor awaits the tip. Every release has this, and failing the tip did not hide it.

If a running desk always retries within a time T, the suspects are the desks that went down within T of the attempt. A stopped desk can send nothing, and a running one cannot know who holds its attempt.
So every retry of every desk must be that late. For 20 suspects, T is 2 hours among 1,000 members and 2.4 minutes among 50,000, by calculation.

**Failed attempt.** The commit "Defer every retry of an anonymous tip", which the next one reverts, gave each retry the [deferral](short-outage-names-sender.md) that follows an outage. The expected failure then passed.
But a channel skips 5% of its windows on purpose, and colluders can drop more, so the price falls on tips whose desk never went down:

| 204 tips in channels, 40 peers with the tree and the rules of 50,000, a fifth dropping. One run each | Without | With |
|---|---|---|
| Submission to 99% of the peers, median | 15.4 s | 15.4 s |
| The same, 99th percentile | 34 s | 538 s |

Among 1,000 members each lost burst would cost 3.6 hours on average.

**No retry policy lowers the share that is named.** Colluders can name the first desk that stops after an attempt, whether or not a retry is due. Up to its stop, the sender acts alike under every policy, so that guess is right equally often.
Late retries would only keep them from knowing when it is right. If outages are independent of sending, it is right for one withheld tip in as many as there are honest desks, like a blind guess.
If a user stops the desk just after sending, it is right for [published tips too](uptime-names-sender.md).

**No design charges only the affected tips.** Their desk is down and does nothing, so running desks must look like it. These were rejected on paper:

| Design | Why not |
|---|---|
| Defer only a random share of the retries | An accusation is right 5% of the time if that share is 20 divided by the honest desks, or 2.8% among 1,000. About 0.3% of all tips would then wait for hours without any fault, and far more under droppers |
| Imitate the outage of a desk that has just stopped | Colluders can stop at will, and so delay every retry for as long as they like |
| Delay a requested stop until the tip has returned | Only a sender would linger, and it would stop at a fixed time after its tip's release. That names it without any withholding. It also does nothing for a crash or a suspension |
| Send a second window in advance | It doubles every tip's exposure and load, and a desk can stop before that window has left |

**Measured.** The seeds were fixed beforehand, and [the results](../../docs/results.md#crashing-senders) have the shares. If a tenth of the senders crash within 11 s and leaves withhold all tips, 56 of 9,544 tips are affected, which is about 6% of those senders' tips.
Colluders named only 2 of the 56, because dozens of desks stop in any 15 s of that run. Had they named all, that would be 0.6% of all tips and 6% of the retried ones.
With the assumed outages, 1% of the desks stop in an hour, so a sender stops within 15 s of an attempt about once in 24,000 times.

**A tip that a release before renewal has stored leaves with its passed hour.** Its ID covers the hour, so another hour needs another ID, which no node can recognize as the same tip. Those releases did not store whether a tip had left.
So the tip shows its hour, or may be delivered twice, or is lost. [Withholding it](signed-hour-names-sender.md) was built, and lost tips. It is deferred like any other.

**A desk whose downlink alone is cut takes its tip for unsent.** After a time gap it then repeats a delivered tip, which the directories set aside as listed. It cannot tell that from a cut in both directions, in which the tip would otherwise be lost.

Expected failures: `TestEndOfTheRetriesDoesNotShowWhenTheDeskWentDown` and `TestBroadcastOfAnEarlierReleaseShowsNoPassedHour`.
