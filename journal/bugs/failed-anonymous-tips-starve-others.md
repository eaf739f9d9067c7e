# Failed tips of an unlimited channel starved one-shot tips

An independent test of the core saw a one-shot tip undelivered after 45 s at a ready desk.

[The account](failed-predecessors-block-feed.md) has the cause, the fix, the test and the cost.
