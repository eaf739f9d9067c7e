# A token with a byte order mark was reported as a wrong listener

**Found.** By an independent test of set-ups.

**Cause.** The client derived the node's key from the text with the mark.

**Fix.** The commands remove the mark from `TREECAST_TOKEN`, and name any other character outside ASCII.

**Test.** `TestTokenVariableMayHaveAByteOrderMark`.
