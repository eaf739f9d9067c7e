# With a mistyped secret, `retract` printed `accepted` and retracted nothing

**Found.** By an independent test of set-ups.

**Cause.** Any 64 digits are a secret, and a node sends every first retraction.

**Fix.** A new file has a checksum of its secret. The commands refuse a secret that contradicts the stored tip that its file names. For a bare secret, the receipt has `is_tip_unknown`, and the
command warns. It cannot refuse, because the tip may be pending at another desk.

**Test.** `TestSecretFileGuardsItsTip`, `TestMistypedCopyOfANewSecretFileIsRefused`.
