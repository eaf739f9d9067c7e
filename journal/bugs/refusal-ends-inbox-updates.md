# One refusal of a waiting node ended the inbox's updates

**Found.** An independent reading of the clients suspected it. A busy answer was already repeated, but after one `revoked`
Chromium showed no further tip or gap.

**Cause.** The page took `revoked` as final, although a desk can join again while the page stays open.

**Fix.** It repeats a read after either answer.

**Test.** `TestInboxFollowsANodeThatHasWaitedForItsKey`. A proxy gives the refusals.

**Cost.** None.
