# The inbox retracted the wrong tip, or none

**Found.** An independent test of the web inbox, with two secrets in the field and with a mistyped one.

**Cause.** The page took the first match, and ignored the rest of the field.

**Fix.** It refuses several secrets, a wrong `secret_checksum` and a retracted tip, and shows the receipt's `is_tip_unknown`. That warning comes only after the sending.

**Test.** `TestInboxChecksTheSecretBeforeARetraction`.

**Cost.** None.
