# Sending again after "Outcome unknown" delivered twice

**Found.** By an independent test of the web inbox. Another test found that Chromium repeats a stalled POST by itself, which
gave a duplicate or a false "Not sent".

**Cause.** The page dropped the idempotency key after a minute, and nothing bounded a repeat's age.

**Fix.** Each submission has a [stamp](send-duplicates-after-outage.md). The page repeats it until the node has a
verdict, and does not send the same text meanwhile.

**Limit.** If the node has erased its record by then, the outcome stays unknown, and sending again is the user's choice.

**Test.** `TestInboxSettlesAnUnknownOutcomeWithoutASecondBroadcast`.

**Cost.** One status request per tip.
