# A tip from the web inbox took no correction or answer after retention

**Found.** By an independent test of the clients. The fix of a channel's budget made it worse, because a pin no longer sufficed.

**Cause.** A desk whose log has dropped the tip needs its `linked_count`, and the page discarded that of the tip's own receipt.

**Fix.** The page shows the count with the secret, and a refusal names what is missing.

**Test.** `TestInboxShowsTheCountAndChecksumOfANewSecret`.

**Cost.** The user saves more text. For a secret that was saved without it, append `linked_count 1`, or for a channel's tip half of the tip's limit.
