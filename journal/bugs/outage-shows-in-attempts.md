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

**Second failed attempt: let a few retries imitate an outage.** The tip's return is evidence too, because its desk must have returned within the longest deferral S before it.
To explain a silence of up to D as well as that desk does, 20 times over, a share of 20 D / (N S) of the retries of N honest desks must wait for a uniform part of D.
For D of 72 hours, that is 4% among 50,000 members and 29% among 1,000. The commit "Defer a share of the retries like an outage", which the next one reverts, does that. The seeds were fixed beforehand.

| Run | Without | With |
|---|---|---|
| 100 peers with the tree and the rules of 50,000, a fifth dropping, seeds 61001 to 61003: tips pending at the end, of 3,399 | 0 | 1 |
| `stopped-retries.toml`, seed 51001: tips pending at the end, of 1,717 | 53 | 92 |
| The same: senders named, of all tips | 0.4% (0.2 to 0.9) | 0.4% (0.2 to 0.8) |
| The same, of the retried tips | 0.6% (0.1 to 3.4) | 1.5% (0.4 to 5.4) |

Among 50,000 the cost does fall on few tips, but each waits for 36 hours on average, with its channel and its amendments. It was not kept, for these reasons:

- It names no fewer senders, as the next paragraph explains. It only makes colluders less sure.
- Leaves read what they withhold, so colluders could delay a chosen tip by days, whenever they alone hold it and the draw hits.
- By calculation, one tip in 400,000 is both withheld and followed by its desk's stop. At the rates above, each of those would cost over 100 delayed tips among 50,000 members, and about 9,000 among 1,000.
- It hides no desk that stays down for longer than D, such as a seized one. No running desk can imitate that without losing its tip.

**No retry policy lowers the share that is named.** Colluders can name the first desk that stops after an attempt, whether or not a retry is due. Up to its stop, the sender acts alike under every policy, so that guess is right equally often.
Late retries would only keep them from knowing when it is right. If outages are independent of sending, it is right for one withheld tip in as many as there are honest desks, like a blind guess.
If a user stops the desk just after sending, it is right for [published tips too](uptime-names-sender.md).

**No design charges only the affected tips.** Their desk is down and does nothing, so running desks must look like it. These were rejected on paper:

| Design | Why not |
|---|---|
| Imitate the outage of a desk that has just stopped | Colluders can stop at will, and so delay every retry for as long as they like |
| Delay a requested stop until the tip has returned | Only a sender would linger, and it would stop at a fixed time after its tip's release. That names it without any withholding. It also does nothing for a crash or a suspension |
| Send a second window in advance | It doubles every tip's exposure and load, and a desk can stop before that window has left |

**Measured.** The seeds were fixed beforehand, and [the results](../window-results.md#crashing-senders) have the shares. If a tenth of the senders crash within 11 s and leaves withhold all tips, 56 of 9,544 tips are affected, which is about 6% of those senders' tips.
Colluders named only 2 of the 56, because dozens of desks stop in any 15 s of that run. Had they named all, that would be 0.6% of all tips and 6% of the retried ones.
With the assumed outages, 1% of the desks stop in an hour, so a sender stops within 15 s of an attempt about once in 24,000 times.

**A tip that a release before renewal has stored leaves with its passed hour.** Its ID covers the hour, so another hour needs another ID, which no node can recognize as the same tip. Those releases did not store whether a tip had left.
So the tip shows its hour, or may be delivered twice, or is lost. [Withholding it](signed-hour-names-sender.md) was built, and lost tips.
[A new ID](gap-fails-undelivered-tip.md) was built too, and gave a false receipt or a repeat. So the tip is deferred like any other, and its suspects are the desks that went down around its hour.

**A desk whose downlink alone is cut takes its tip for unsent.** After a time gap it then repeats a delivered tip, which the directories set aside as listed. It cannot tell that from a cut in both directions, in which the tip would otherwise be lost.

Expected failures: `TestEndOfTheRetriesDoesNotShowWhenTheDeskWentDown` and `TestBroadcastOfAnEarlierReleaseShowsNoPassedHour`.
