# A refused `send` removed the secret of a tip that its repeat got accepted

**Found.** By an independent test of the clients from reading, and confirmed by another on a stalled desk.

**Cause.** A command removed the file that it had created, although a repeat with the same idempotency key, or another `reply`, may adopt that file.

**Fix.** A command whose repeat can adopt the file never removes it. Any other removes only an unchanged file, and an adopter writes a missing one again when its broadcast is stored.

**Rejected.** A lock. A command that waits for a stalled desk would block a retraction at another, and a lock file would mark the secret's directory.

**Cost.** Such a refusal leaves a file with an unused secret.

**Test.** `TestRefusalRemovesNoSecretThatAnotherCommandUses`.
