# A roster that spanned the week's boundary skipped that week's token key

**Found by** an independent test of the operator's tools.

**Symptom.** The old key stayed for a second week, so a member could save twice as many tokens.

**Cause.** The previous roster's activation time was compared with the next one's publication time.

**Fix.** The registry stores the publication time, and an unknown one causes a new key. The first attempt compared both activation
times. That changed the key once a week too, but in a roster that was published before the week began, which the reproduction does
not count.

**Test.** `TestRosterThatSpansTheWeeksEndSkipsNoTokenKey`.

**Cost.** One more token key with the first roster after the upgrade.
