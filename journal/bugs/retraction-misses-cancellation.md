# A retraction published a tip that it could have cancelled

**Found.** By independent tests of the clients: three cases from reading, and two on real processes.

**Symptom.** A tip was still queued or deferred, and its retraction was sent after it. That happened in the web inbox, if the secret's file lacked `tip_id` or recorded a cancelled correction,
if another token had sent the tip, and if the cancellation got no answer. In the last case the reason could also be published without its tip.

**Cause.** Only `retract` tried a cancellation, once, by an ID in the caller's namespace, and took almost every error for "the tip has left".

**Fix.** The node knows the author key of each pending tip, so `DELETE /v1/broadcasts` cancels by the secret, with any token that may send. Both clients repeat that request until it is decided,
and retract only after `not_found` or `not_cancellable`. The node remembers cancelled tips in memory, so that a repeat gets the same answer.

**Left open by that fix.** An independent test retracted a tip during its slow write, which the outbox refused as possibly sent. The answer is now busy.

**A bug of that fix.** The same test found that `retract` gave up after 15 s without an answer, whatever `--timeout` said. That option now applies.
It also took the revision of a cancelled retraction for that of a correction, and then published the reason. The file now records only the revisions of corrections, and the command warns if [later tips of a channel prevent the cancellation](successor-prevents-cancellation.md).

**Left open by those fixes.** The file knew of a copy at another desk only by its ID. An independent test repeated a `send` with an unknown outcome at a second desk, and retracted there.
That cancelled only the repeat, and the first desk published its copy without a status. The file now counts the attempts that may have stored a copy, and the inbox reads that count too.
A repeat first asks its desk for the earlier attempt, and otherwise adds itself before it submits. A refusal takes it out again. An attempt that had an unknown outcome but stored nothing costs a needless retraction, so such a retraction omits its reason, and the file records that for a repeat.
The first version knew a desk by a digest of its token, and never removed its mark. A second test showed a missed copy at desks with one token, and a needless retraction after a refusal. The next version took a slow lookup for an absent tip.
That test also found that a repeat of `send` published a cancelled tip whose file had no ID. It is now refused (`TestRepeatOfSendPublishesNoCancelledTip`).
The tests are `TestRetractionFollowsTheCancellationIfAnotherDeskMayHaveACopy` and `TestInboxRetractsACancelledTipThatMayHaveACopy`.

**Rejected.** Cancelling within the submission of a retraction: released programs expect the receipt of a broadcast.

**Cost.** One more request for each retraction. If the file records a correction that the desk does not know, or another tip with the secret, the tip is cancelled and the retraction is still sent, because another desk may have published those.
The retraction of [a tip that was cancelled before a restart](restart-publishes-reason-of-cancelled-tip.md) is sent too.

**Test.** `TestRetractCancelsAnUnsentTip`, `TestInboxRetractionCancelsAnUnsentTip`, `TestOnlyAnUndeliveredTipWithoutAnAmendmentIsCancelledByItsSecret`, `TestCancellationOfATipThatIsBeingStoredIsBusy`, `TestRetractWaitsForItsNodeUntilItsTimeout`, `TestRetractionIsNotRecordedAsACorrection`.
