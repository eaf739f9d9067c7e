# A refill of the log shuffled the newest tips

**Found.** By an independent test of the web inbox. After 2 of 8 refills of 600 tips among 8 real nodes, the page listed 41 and
over 50 older tips above the newest.

**Cause.** The page lists the log backward, and a catch-up pulls from several links at once, so a slow link's older tips arrived
last.

**Fix.** A link requests the last 64 positions of its history only once no other link is fetching an earlier one. The newest tip
was then first after 24 of 24 refills. Fetching all of the history in that way was rejected, because it would limit a catch-up
to one neighbor's speed. The waits end after 2 s, so that a slow neighbor cannot hold tips back; it can then still change the
order. Tips that are sent around a catch-up are [another bug](catch-up-buries-newest-tip.md).

**Regression.** The rewrite on checkpoints dropped that rule, and 5 of 8 refills on a busy machine buried the newest tip. The inbox now holds the bodies of the history's last 64 positions
until the earlier ones are done, for at most 2 s. Predecessors of new tips and positions that are not replicated do not wait.

**Test.** `TestCatchUpEndsInTheOrderOfTheChain`, `TestMissingHistoryDelaysItsEndOnlyBriefly`.

**Cost.** A catch-up can end up to about 2 s later.
