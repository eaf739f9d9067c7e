# `appoint` just after a restart of all relays voided the whole history

**Found by** an independent test of the directories' fixes, on real processes. 25a6ab51 has it too.

**Symptom.** All hosts crash under load, the only directory stays down, and the relays restart with reads of 30 ms. `appoint` ran as soon as they answered, and voided every listing although all relays had those tips.
A desk that was away for 10 s lacked 520 and 480 accepted tips in two runs, with a gap. Appointing 8 s later lost nothing.

**Cause.** A relay claimed only the positions of its saved progress until it had matched the log's tail with the checkpoints, and `signEpoch` took the rest for positions without a holder. Three other reports understated a disk too:

- The head, until the last stored checkpoint was read.
- The held positions, of which a report had only two runs.
- A directory's index until its database was read, which caused a needless rebuild, and its head, against which it checked a handover.

**Invariant.** Each position on a relay's disk is in its report, as held or as undecided.

**Fix.** `appoint` waits while a relay is undecided about the first position without a holder, or about a later head. After 15 s it needs only most relays, unless that position is replicated.
A lying relay can therefore delay an epoch by 15 s. After a real loss it can force the operator to pass `--discard-history`, as a false claim to hold the history always could.
It waits for those 15 s too before it rebuilds an index that a silent or starting directory may have. An independent test found that a repeated command skipped that wait for a holder of the previous epoch, which is fixed too. A directory reports that it is restoring, and checks a handover against its replayed log. Relays of 25a6ab51 cannot report any of this.

On real processes with reads of 100 ms, the desk lacked 841 of 1,207 accepted tips before the fix, and none of 1,187 after it, in one run each.

**Tests.** `TestHoldingsNeverUnderstateTheDiskAfterARestart`, `TestAppointmentJustAfterARestartOfAllRelaysVoidsNoHistory`, `TestAppointmentAwaitsTheIndexOfADirectoryThatIsStarting`,
`TestUndecidedRelaysBlockOnlyAnEpochThatCouldVoidAcceptedMessages` and `TestRestartedDirectoryNeverUnderstatesWhatItHasSigned`.

**Cost.** `appoint` takes as much longer as the relays need to read their disks, and 15 s longer after the loss of every copy of the index, unless it has `--rebuild-index`.
