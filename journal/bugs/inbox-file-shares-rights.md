# A reload gave a tab of the inbox another token's rights

**Found.** By an independent test of the web inbox, from reading.

**Cause.** `treecast inbox` wrote one file for each node's address, and a reload read the latest command's session from it.

**Fix.** The name of a named token's file has a digest of that token, which differs from the one that the node stores.

**Test.** `TestEachTokenHasItsOwnInboxFile`.
