# A sender failed its tips while it left an abandoned branch

The outbox searched the new branch before the node had found the fork. Another channel's successor of its old position then looked like a restored snapshot, which ended the channel.
A stored checkpoint that the new epoch does not contain looked like a gap, which failed the tips that it could list.

**Fix.** Both decisions wait until the position is verified.

Test: `TestUnverifiedPositionsFailNoBroadcast`.
