# A stolen signing key that kept publishing blocked the recovery

**Found.** By an independent test of [the fix that caused it](outdated-recovery-with-new-keys.md). A thief had shut the directory
node out, and published one roster during each attempt. Members refused all three recoveries, and the thief's desk read a later tip.

**Cause.** The recovery's roster named all further serials of the stolen key as unknown, in an undo too. Copying rosters by hand is
slower than publishing one. Even before that fix, a thief who added a member each time had this effect, because a roster never gets
shorter.

**Fix.** Only the first undo names the range. Its repeat has the rosters of the member that refused it, and so all of the operator's
own changes. If the thief has added members meanwhile, the repeat also appends revoked entries. Their number starts at 16 and at least
doubles with each further attempt, up to the roster's limit of 2^20, which bounds the attempts at under 20.

**Test.** `TestStolenKeyThatKeepsPublishingIsRetired`, and the [former script](../one-test-harness.md) `commands/stolen_key_blocks_recovery` with and without
`--members`.

**Cost.** An operator who repeats an undo with a second outdated copy, instead of the refusing member's, loses the revocations after
that copy; `recover` prints the serial. Spare entries stay in the roster and in `list`.
