# `invite` and `rotate` did not say that an unprinted invitation was stored

**Found.** By an independent test of the operator's tools, with a full standard output. A repeated `invite` was then refused.

**Cause.** The commands returned the bare error of the write.

**Fix.** The error says what is stored, and names the command for a new invitation.

**Test.** `TestUnprintedInvitationNamesTheRemedy`, and once the real command with `/dev/full`.
