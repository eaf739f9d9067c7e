# A slow desk congested its own downlink

An independent test of overload found it: a desk with twice the network's traffic closed about 200 honest links and fell further behind.

**Cause.** Any backlog led to 32 links with 16 requests each, which took longer than the links' timeout.

**Fix.** All links share a budget of 32 requests plus the bodies of the last 2 s. Spare links come in steps, and a step that does not raise the rate by a fifth is undone.

**Test.** `TestSlowNodeOpensFewLinksAndRequests`.

**Failed attempt.** The budget alone left 755 tips missing and 235 links closed, because 32 connections overflow a short queue with two bodies each.

**Cost.** On a lossy path, 32 links take about 12 s instead of 6.
