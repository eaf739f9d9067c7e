# net/http repeated a submission unasked

**Found.** By an independent test of the clients. A tunnel withheld the answer for 140 s and then closed the connection. One
`send` made two broadcasts.

**Cause.** `http.Transport` replays a POST that has an `Idempotency-Key` and `GetBody` when a reused connection fails.

**Fix.** `Submit` clears `GetBody`. Each request of `StoreSubmission` and `WaitUntilFinal` has a timeout of 20 s, and the
[stamp](send-duplicates-after-outage.md) makes its repeat safe.

**Test.** `TestSubmitSendsOneRequestOnAReusedConnection`.

**Cost.** A plain `Submit` on a connection that has just died returns `ErrOutcomeUnknown`.
