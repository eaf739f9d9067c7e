# A snapshot that no roster contradicts revives cancelled invitations

**Found by** a review of the fixes, by reading. **Not promised** for cancellations that the chain could not list.

**Symptom.** The host was lost before a roster followed a cancellation. After a snapshot was restored, the invitation admitted a desk,
without a warning.

**Cause.** Only [the network's rosters](snapshot-revives-invitations.md) showed that time had passed.

**Fix.** The service now uses two signs of the host. `registry.stamp` holds its own birth time, which shows a copy of the files. The
registry holds the boot ID while the service runs, which shows a disk image of a running host. Either suspends all invitations until
`readmit`.

An image of a stopped service, a file system that is rolled back without a boot, and a snapshot of the memory have neither sign. So [the chain lists each cancellation](../rosters-on-the-chain.md)
before `revoke` succeeds, and the service reads it before it admits a key. The two `Image` cases of `TestChainOrdersTheOperator` admitted the stranger before that.

With 4 or 6 directories, a command lists its cancellation itself while the service is down; `ImageRevivesNoInvitationCancelledWithoutTheService` admitted the stranger before.
`rotate` and `invite --renew` now wait for the listing too, and `revoke` no longer skips it when a single directory's chain has stopped. So a cancellation is either on other hosts, or its command has warned or failed.

What remains is a cancellation before the first roster, or while no chain runs. With a single directory, a restored memory also admits until its node's next checkpoint. Take two
runs: in one the service stops and starts, and in the other it stops, is imaged, stores a cancellation and is restored. It reads the same
bytes and gets the same messages in both, so it admits in both or in neither. A second review confirmed that: the only other
witnesses are the desks that hear of the cancellation, and these runs have none. Admitting in neither is the last option below, and does not cover a restored memory.

| Option | Result |
|---|---|
| The birth time of `registry.db` | Not built. `cp` over the existing file keeps it |
| Cancel the invitations, as for a backup | Not built. A power failure would void 50,000 mails |
| Confirm them with `readmit --all` | Built and replaced. It also readmitted the desks that an earlier `recover` had left unconfirmed |
| Suspend them at every start | Not built. Each upgrade or reboot would stop all joins until the operator acts, and invitations are promised to outlast an upgrade |

**Test.** `TestSnapshotThatNoRosterContradictsRevivesNoInvitation`, and the [former script](../one-test-harness.md) `commands/snapshot_without_evidence` with and without
`--overwrite` and `--image`.

**Cost.** After a power failure, or a move of the state directory to another disk, invited desks wait for `readmit --invitations`. Members are not
affected.
