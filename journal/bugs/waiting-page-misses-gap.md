# A page that opened at a waiting node did not announce the first gaps

**Found.** By an independent reading of the web inbox, and then in Chromium. The gap was a row in the list, but had no notice above it.

**Cause.** The page watched for gaps from the first `end_cursor` that it got. The node can store a gap between opening its log and that
request.

**Fix.** If the first status has no `end_cursor`, the page watches from the start of the log.

**Test.** `TestInboxAtAWaitingNodeAnnouncesTheGapsOfItsStart`, in which a proxy gives the waiting node's status.

**Cost.** Such a page also announces older gaps that are still stored.
