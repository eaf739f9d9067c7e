# One `send` broadcast twice if the data directory was restored meanwhile

**Found.** By an independent test of the [stamp](send-duplicates-after-outage.md). The answer was lost, and a copy was
restored within a minute in a quiet network.

**Cause.** The stamp judged the outbox by the log's cursor, which the copy also had.

**Fix.** 24 bits of the outbox's nonce stay the same until the outbox is found missing or restored, and the stamp includes
them.

An image of the machine's disks restores the nonce file too, but needs a boot. So on Linux the stamp also has a checksum of the boot ID, and stores nothing in another boot.

That left a snapshot from under 2 minutes before the stamp that is restored without a boot (a rolled-back file system, a container, a memory image), or on another system.

**Why the node cannot refuse that repeat.** In one run the node stores and sends the tip, and its files are rolled back. In another it crashes before it reads the request.
The node then has the same files and the client the same silence, and the log cannot help, because nothing in a broadcast may link it to its key. So the repeat is stored in both runs or in neither.

**Failed attempt.** Answering 410 to every stamp of an earlier process. The script passed with `--same-boot`. But after a plain crash (`--control`), `send` exited with 3 and the tip was never delivered, although `send` promises to outlast a restart.

**Second fix.** We had wrongly concluded that storing the repeat must make a second tip. The stamp now has a random salt, which the node does not store. The message's key and hour derive from
that salt, the stamp's time, the request and `api_token`, so the repeat has the same ID, and inboxes deliver it once. A desk's secret and the idempotency key alone would let a seized disk confirm a guessable key for ever.

Two more cases have the same cause:

- A rolled-back channel adopts its lost broadcast from the log, so the repeat got the next sequence. A restarted node now answers 410 if the log has such a payload after the stamp.
- A late repeat got `submission_expired`, which tells the user to send again. Only the process that issued the stamp now gives that answer, and any other 410.

A stamp from before the node knew network time fixes the hour only as well as the host's clock does. A channel whose lost broadcast the node does not find [reuses its sequence](machine-snapshot-reuses-sequence.md).

**Tests.** `TestOutboxGenerationChangesOnlyWithALossOrRestoration`, `TestOnlyARecentStampOfThisLogStores`, `TestStampOfAnotherBootStoresNothing`. `TestRepeatAfterARollbackIsNoSecondTip` failed for all three of its tips before the second fix.

**Cost.** Two writes' nonces differ in 40 random bits instead of 64. A submission that a reboot interrupts before it is stored ends as unknown.
