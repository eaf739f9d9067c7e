# A burst of joins delayed a revocation by minutes

**Found by** a measurement of what [the check of all pages](free-list-destroys-records.md) costs a real service with 50,000 invited
desks.

**Symptom.** With 16 desks joining at a time, the service carried 8 joins and 522 check-ins a second, and `revoke` took 8 s. With 1,000 at a
time, `revoke` took 70 s and exited with 0, and the desk was still a member 45 s later, where 40 s were promised.

**Cause.** Each write took 60 ms, and the publisher and the check-ins waited in one queue with all joins. A command polls the file's lock,
which the service released only for microseconds.

**Fix.** Desks' writes have a queue of their own, so that others wait for one of them at most. A process that waits for the lock holds a
lock on the state directory, to which the service yields. The check reads each page once instead of twice.

Two steps were wrong at first. With the queue alone, the publisher reread all desks after each join, and 1 desk was admitted in 150 s; it
now ignores revisions that only store a join. The directory's lock seemed needless in three runs and was removed, until `revoke` took 59 s
in a fourth.

In two runs on a busy machine, `revoke` then took 2 and 3 s and was in force in time. Within 150 s, 1,233 desks joined and checked in, or
706 beside 541 check-ins a second, without an error.

**Test.** `TestJoinsDelayNeitherThePublisherNorACommand`, `TestTransactionYieldsToAProcessThatWaitsForTheLock`,
`TestJoinAloneCausesNoAttemptToPublish`, and `TestJoinsFollowTheList/RevocationDuring1000ConcurrentJoins`.

**Cost.** A command that is stopped while it waits slows each transaction by 0.5 s. On Windows, commands still only poll.
