# A retraction published an unsent tip that had later tips in its channel

**Found.** By an independent test of the [cancellation by a secret](retraction-misses-cancellation.md), on real processes.

**Symptom.** Two tips of a channel are queued or deferred at their desk, and the sender retracts the first. It is published with its retraction, although it had not left.

**Cause.** A tip's ID is a hash that covers its predecessor's ID. The directories list it, and desks deliver it, only after that predecessor.

**Failed attempt.** The outbox cancelled the first tip regardless. Among five real nodes, the second was still pending and undelivered after 150 s. Without the cancellation, both were accepted within 30 s.

**Why the later tips cannot be kept.** The node has promised to deliver the second tip under the ID in its receipt. Each way to withhold the first breaks that promise:

- Cancelling the later tips too loses tips that nobody has retracted.
- Signing them again, without the first or after a placeholder, changes their IDs. Without the first it also changes their sequences, which a tip's secret has signed, and no node stores a secret.
- Refusing the retraction leaves the first tip pending, which is then published unretracted.

Keeping them needs a message that names its predecessor only by its sequence, and a signed notice that skips one. That changes the format of messages and the directories' rules.

**Fix.** A warning came first, and left the tip to be published. The cancellation by a secret now ends the later tips too, and returns their text
([the comparison](../safe-defaults.md#withdrawn-text)).

**Test.** `TestRetractCancelsAnUnsentTipThatHasASuccessor`, `TestInboxRetractionReturnsTheTextOfASuccessor` and `TestCancellationEndsOnlyTheDependents`.
