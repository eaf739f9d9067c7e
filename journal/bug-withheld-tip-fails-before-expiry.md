# Open: a tip that waits through an outage can fail unsent

Found by an independent review of changed tests.

From 1,000 to about 13,000 members, an unsent tip whose signed hour passes during an outage is [withheld](bug-signed-hour-names-sender.md), because that hour would name its desk. Its user is told, and must submit it again.
That also happens after an outage of the whole network, when the hour names nobody.

Random schedules 59 and 164 showed it. `large_network_rules` was then made to stand for 50,000 members, where such a tip is deferred, so **the generator no longer draws this case**. The review rejected that as a changed workload.
Both schedules are therefore kept with `large_network_size = 2000`.

Left to try: take the hour out of the ID and sign the tip again. Until then, the generator should draw both sizes, and the checker should excuse only tips that are reported as withheld.

Expected failure: `TestOpenSchedulesKeepThePromises`.
