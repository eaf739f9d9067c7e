# The Go client could report a stored retraction as refused

**Found.** By an independent review of the libraries, with a mock server.

**Cause.** An empty payload became `http.NoBody`, which net/http repeats after a broken connection if the request has an `Idempotency-Key`. `Submit` then returned only the second answer.

**Fix.** Every submission has a body that net/http cannot replay.

**Test.** `TestEmptySubmissionIsNotRepeatedByTheTransport`.

**Cost.** None.
