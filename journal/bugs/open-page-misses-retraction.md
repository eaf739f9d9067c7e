# An open list never marked a tip that was retracted after retention had removed it

**Found.** By an independent test of the web inbox, with a search that stayed open.

**Cause.** A row got its status only by its ID, which the node no longer knew.

**Fix.** The node indexes amendments by their author key. `GET /v1/authors/KEY` returns that status, and a row asks for it once its ID is unknown.

**Rejected.** Applying the amendments that a list receives. A list that the user has left or paged back receives none.

**Test.** `TestInboxMarksAListedTipThatTheLogHasDropped`.
