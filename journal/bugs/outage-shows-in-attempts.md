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

Among 1,000 members each lost burst would cost 3.6 hours on average. [The results](../../docs/results.md) have what the estimator `stopped_retries` names.

**A tip that a release before renewal has stored leaves with its passed hour.** Its ID covers the hour, so another hour needs another ID, which no node can recognize as the same tip. Those releases did not store whether a tip had left.
So the tip shows its hour, or may be delivered twice, or is lost. [Withholding it](signed-hour-names-sender.md) was built, and lost tips. It is deferred like any other.

**A desk whose downlink alone is cut takes its tip for unsent.** After a time gap it then repeats a delivered tip, which the directories set aside as listed. It cannot tell that from a cut in both directions, in which the tip would otherwise be lost.

Expected failures: `TestEndOfTheRetriesDoesNotShowWhenTheDeskWentDown` and `TestBroadcastOfAnEarlierReleaseShowsNoPassedHour`.
