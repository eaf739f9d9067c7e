# A tip entered a channel that its user had not chosen

**Found.** By an independent test of the web inbox. After the channel was closed elsewhere, the tip went into another of that
name, into a new one, or into none.

**Cause.** The page identified a channel by its reusable name, and replaced a vanished choice silently.

**Fix.** A submission carries `expected_tag`, which the outbox checks. The picker shows a closed channel as such, and the
form refuses until the user chooses again.

**Tests.** `TestInboxSendsOnlyInTheChosenChannel`, `TestExpectedTagRefusesAClosedOrReopenedChannel`.

**Cost.** One more choice after closing a channel.
