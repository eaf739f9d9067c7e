# On a full disk, commands failed but their change was stored

**Found by** an independent test of the operator's tools.

**Symptom.** A failed `rotate` cancelled the open invitation and printed no new one, a failed `set` came into force, and `serve` used up four serials a second.

**Cause.** bbolt committed into its free pages. The write of `registry.revision` failed afterwards, and callers took that error for a rollback.

**Fix.** The new revision file is written before the commit, and only renamed after it. A failed rename does not fail the command, because
the file may lag by design. Ignoring a failed write altogether was rejected: a restored registry would then count as restored anew at each command, and
cancel the invitation that the previous command had printed. If the commit itself fails, the error says that the outcome is unknown.

**Test.** `TestCommandThatCannotWriteTheRevisionChangesNothing`.

**Cost.** One more sync of the directory per transaction.
