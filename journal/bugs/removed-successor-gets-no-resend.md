# A successor's last bursts were futile without its failed predecessor

An independent audit found this regression of [an earlier fix](failed-predecessors-block-feed.md). Two stored tips failed undelivered in a healthy network.

**Cause.** A tip that the sender's retention had removed caused no resend, so all its last bursts arrived as orphans.

**Failed attempt.** Its acceptance checks were first made to cause resends, and the script still failed in 3 of 36 runs. A trace showed why: each burst moves the check past the next retry.
So the only resend came from a check that happened to fall between the node's return and its first tree. The predecessor's backoff, which had been suspected, had long passed.

**Fix.** Each last burst causes one resend of the predecessors that had already failed at the removal. Their backoff of up to 5 minutes does not apply, because it could outlast those bursts too.

**Cost.** A failed tip gets at most 4 more bursts per such successor. They are charged to the channel's budget and the tag's limit of arrivals like any others, and respect a deferral.
They follow the successor's retry deadline, so they show nothing new of when it came back. That is by reading; no scenario of the adversary has this case.

**Tests.** `TestEachLastBurstOfASuccessorCausesOneResendDespiteTheBackoff` and `core/removed_successor_gets_no_resend`.
