# A renewed tip hid its undelivered predecessor

An independent test of [renewal](withheld-tip-fails-before-expiry.md) found that it had brought back [an earlier bug](predecessor-skipped-without-gap.md): readers got sequences 1 and 3 without a gap.

**Cause.** A renewal looked for the predecessor's failure only among the receipts, which last 24 hours. Without one, it stated the predecessor as final.

**Fix.** It also takes the channel's failed sequence, and never newly states an expired predecessor as final. That needs no stored field.

**Tests.** `TestRenewalDoesNotStateAFailedPredecessorAsFinalAfterItsReceiptIsErased` and `core/renewal_hides_failed_predecessor`.
The script's last two hours must follow the end of the predecessor's keys. When those came to last 4 hours longer, it passed without the fix until it was moved too.
