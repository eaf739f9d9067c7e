# The operator's node refused signed questions

**Found.** By the developers.

**Cause.** A node fetches the certificate of its name from its join address, and this one has none.

**Fix.** The service certifies its own node, under the name `directory`.

**Test.** `TestOperatorsNodeSignsAQuestion`.
