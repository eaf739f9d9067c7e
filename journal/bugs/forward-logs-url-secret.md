# `forward` logged the webhook's secret path

**Found.** An independent test of the clients, with an error page that repeats the path.

**Cause.** The error quoted the response's body.

**Fix.** It has only the status, because a body can repeat a secret in any encoding.

**Test.** `TestErrorOmitsTheResponseBodyAndRequestHasTheHostHeader`.

**Cost.** The reason for a refusal is only in the receiver's log.
