# One `send` broadcast twice if the data directory was restored meanwhile

**Found.** By an independent test of the [stamp](bug-send-duplicates-after-outage.md). The answer was lost, and a copy was
restored within a minute in a quiet network.

**Cause.** The stamp judged the outbox by the log's cursor, which the copy also had.

**Fix.** 24 bits of the outbox's nonce stay the same until the outbox is found missing or restored, and the stamp includes
them.

An image of the machine's disks restores the nonce file too, but needs a boot. So on Linux the stamp also has a checksum of the boot ID, and stores nothing in another boot.

**Open** for a snapshot from under 2 minutes before the stamp that is restored without a boot (a rolled-back file system, a container, a memory image), or on another system.

**Why that stays.** In one run the node stores and sends the tip, and its files are rolled back. In another it crashes before it reads the request.
The node then has the same files and the client the same silence, and the log cannot help, because nothing in a broadcast may link it to its key. So the repeat is stored in both runs or in neither.

**Failed attempt.** Answering 410 to every stamp of an earlier process. The script passed with `--same-boot`. But after a plain crash (`--control`), `send` exited with 3 and the tip was never delivered, although `send` promises to outlast a restart.

**Tests.** `TestOutboxGenerationChangesOnlyWithALossOrRestoration`, `TestOnlyARecentStampOfThisLogStores`, `TestStampOfAnotherBootStoresNothing`, and
`test/repro/clients/send_duplicates_after_restore.py`. `TestRepeatAfterARecentMachineSnapshotIsNotStored` is an expected failure.

**Cost.** Two writes' nonces differ in 40 random bits instead of 64. A submission that a reboot interrupts before it is stored ends as unknown.
