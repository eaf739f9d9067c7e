# The inbox retracted the wrong tip, or none

**Found.** An independent test of the web inbox, with two secrets in the field and with a mistyped one.

**Cause.** The page took the first match, and ignored the rest of the field.

**Fix.** It refuses several secrets, a wrong `secret_checksum` and a retracted tip, and shows the receipt's `is_tip_unknown`. That warning came only after the sending. So the page first asks `GET /v1/replies` whether the node has
the tip, and otherwise sends only at a second request. A lookup that fails blocks nothing.

**Test.** `TestInboxChecksTheSecretBeforeARetraction`.

**Cost.** Up to 5 s before a retraction while the node scans its log, and a second click at a desk that lacks the tip.
