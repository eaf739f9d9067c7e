# `send` exited with 1 if the node restarted during its first request

**Found.** By two independent tests of the commands, after a kill and during a key change. Nothing was stored.

**Cause.** `send` read the status once, to report risks, before the client's retries began.

**Fix.** It uses those retries, which the Go client exports as `WaitForStatus`.

**Test.** `TestSendRepeatsItsFirstRequest`.
