# An outage during a catch-up buried the tips from that outage

**Found.** By an independent test of [the inbox's order](catch-up-buries-newest-tip.md), whose fix had caused it. After a suspension
of 55 s, the page listed the newest tip below 84 older ones.

**Cause.** The catch-up lasted through the outage, so the outage's tips counted as older than all that had arrived live before it.

**Fix.** A new catch-up begins whenever the node has no link, or has seen no majority for 8 s.

**Failed attempt.** Requiring a majority and an outbound link at all times. The first bug returned, because a starting node gets the recent tips before it has either.

**Return with checkpoints.** A late or skipped head now starts a catch-up. But the store merged it with one that was still running, and it began at the last timely head, before the tips
that had arrived live since. The script looked only for its old symptom and passed; its port failed in 3 of 7 runs. A catch-up now starts after the last delivery under a timely head, and the store keeps it apart.

**Test.** `TestOutageDuringACatchUpStartsAnother`, and `TestNewestTipIsListedFirst/SuspensionDuringACatchUp`.

**Cost.** The rest of the first history was then listed above the live tips from before the outage, until [a later fix](restart-buries-newest-tip.md).
