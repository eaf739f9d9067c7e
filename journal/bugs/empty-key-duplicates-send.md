# An empty `--idempotency-key` turned idempotency off

**Found.** By an independent test of the clients. A script repeated `send` with an unset variable as its key, and the tip was
delivered twice.

**Cause.** The flag's type could not tell empty from absent, and the client then drew a random key.

**Fix.** An empty or blank key is a usage error.

**Test.** `TestEmptyIdempotencyKeyIsAUsageError`.

**Cost.** None.
