# `forward` repeated its request on a dead HTTP/2 connection

**Found.** An independent test of the clients: the feed stopped for 964 s.

**Cause.** A request's timeout resets only its stream.

**Fix.** The webhook's transport and the Go client's ping a silent connection.

**Test.** `TestDeadHTTP2ConnectionIsClosedWithinOneAttempt`. The Go client's setting has no test.

**Cost.** A ping after each 15 or 20 s of silence.
