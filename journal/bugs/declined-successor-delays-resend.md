# A successor's repeats delayed its failed predecessor by 95 s

An independent test of the outbox saw it after restarting a desk that had just stored a feed's next tip.

**Cause.** [As for a removed successor](removed-successor-gets-no-resend.md), no acceptance check fell between the bursts, until their backoff exceeded `accept_delay_ms`.

**Fix.** Each repeat of a successor that has come back also makes its failed predecessors due, within their own backoff. The wait is now 4 s.

**Tests.** `TestRepeatsOfADeclinedSuccessorDoNotDelayTheResend` and `core/declined_successor_delays_resend`.
