# The inbox published a retraction with the secret of a question

**Found.** By an independent test of the web inbox.

**Cause.** A valid checksum skips the page's check for an unknown secret, and nothing marked a question's secret there.

**Fix.** The page shows such a secret with `secret_kind question`, as `reply` writes it, and sends nothing with a text that has this label.

**Test.** `TestInboxPublishesNothingWithTheSecretOfAQuestion`.
