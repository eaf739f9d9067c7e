# The signed hour

## Problem

A message carries the hour of its submission. One that waited through its desk's outage arrived with an hour that had passed, a fixed
few seconds after that desk returned. The estimator `signed_hour` named 30% of such tips in `scenarios/controls/signed-hour.toml`. A desk that woke
from suspend also signed the hour at which it fell asleep, because its monotonic clock had stopped.

The ID covers the hour, and the API returns the ID at submission. A colluding leaf can hold back any attempt, so the sender can never know
that an earlier one is dead.

## Options

All figures in this table are calculated.

| Option | Verdict |
|---|---|
| Sign again on return | Delivers the tip twice if a colluder releases the first version |
| Sign again only if no attempt has left | Needs a sync just before each first attempt, and covers only the wait for a tree, about a second. The ID and the tag change after the API has returned them, and the sealed receipt cannot be rewritten without the idempotency key |
| Take the hour out of the ID | Removes the cause. But the key index, announcements and predecessor references are all partitioned by hour, and each delivery would need a lookup in 24 or more partitions |
| Fail such a tip | No leak, but the client usually went down with the desk, so nobody resubmits. Loss ranks above anonymity |
| Backdate every tip by up to a day | Hides any outage below a day. It shortens the lifetime or doubles the index, splits every run of announcements, sends most lookups to unfiltered key files, and makes the gap for an expired message end too early |
| Backdate one tip in 16 | 8.6 bits, and the best guess is still the returning desk |
| A unit of a day instead of an hour | Half of the outages of 12 hours still cross a boundary, and key files grow 24-fold |
| **Postdate by up to 55 minutes** | Inboxes already take the next hour, and the lifetime only grows. After an outage of d minutes, the hour has passed with probability d²/6,600 instead of d/60. A third of consecutive IDs differ in hour, which costs about 3 bytes per announcement |
| **Defer a message whose hour has passed** | The candidates are the desks that returned within an hour, instead of within 5 s: 9.5 bits more. A deferral as long as the outage would gain about 3 more, but such a tip could then expire or meet the desk's next outage |

With both, the control scenario names 2 of 23, as many as the crash time alone does.

What remains after a long outage: with a tenth of the desks down for 8 hours on average, 1.25% go down per hour. The hour narrows that moment
to about 1.5 hours, and 4.9% of those desks return in the eighth hour. That is 0.09% of all desks, or 10.1 bits: 37 honest desks
among 50,000, and 1.5 among 2,000.

Where that leaves under 20 desks, the tip now [fails instead](bugs/signed-hour-names-sender.md).

Postdating broke two things that assumed that a message follows the start of its hour: the test whether a predecessor may lie in a time
gap, and the lab's announcement times, which are unsigned offsets from that start. Two positive controls failed and showed the second.

## Suspend

The daemon reads `CLOCK_BOOTTIME` on Linux, and `CLOCK_MONOTONIC` on macOS. Both count a suspend, so it is an ordinary pause. A frozen virtual
machine stops those too; [proven time](proven-time.md) covers that.

## Renewal

Failing the tip [lost it](bugs/withheld-tip-fails-before-expiry.md), so the options were weighed again. Only the last was built.

| Option | Verdict |
|---|---|
| Backdate every tip by an exponential time | A wait then changes the likelihood little. But the backdating and the outage together must fit in the lifetime, returning readers get gaps for tips of a few hours, and every rule that reads the hour as a time of sending changes |
| Sign again only what never left | The returned ID must stay, so it needs an ID without the hour anyway. A cut uplink, a crash before a sync and a restored disk leave "never left" unknown, so P2 cannot rest on it |
| An ID without the hour, and a search of all keys for every message | About 3 disk reads per message after two days at the peak rate, even with filters, and 100 until those are built |
| **The same, with that search only for a renewed form** | The original searches only later hours, which hardly exist. The form would show a wait, so a few new messages have it too |

**A first message stays unsigned.** Its ID covers a commitment to the first hour. The original opens it, and a renewed version shows only the commitment and a signature.
A successor has no spare byte in a cell, and is signed anyway. Its final distance and its predecessor's hour left the ID too, because both would show the wait.

**The deferral grew.** The form makes a returning desk only about 1.4 times as likely as another, if tips are pending for 5 s and deferred by up to an hour. But colluders may
guess among the returning desks all the same, and among 1,000 members only 10 honest ones return in an hour. That guess would be right for a tenth of the tips that did wait.

**A deferral may outlast the expiry.** Cut to the remaining lifetime, it would single out the desks that return after 21 to 25 hours, which adds about 1.4 points to the named share.

**Wrong guesses.**

- A predecessor was first searched only in the hours that the reference's form allows. A dishonest sender could then sign a successor that half of the nodes deliver.
- A token signs the ID, so one token would have paid for 25 versions.
- Renewing every tip after a time gap would repeat those that were delivered just before the outage, which are most of the pending ones, and name their desks.
