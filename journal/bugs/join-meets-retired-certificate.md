# A join just after `rotate-signing-key` failed

**Found by** an independent test of the operator's tools.

**Symptom.** 9 of 10 such joins failed with "its signing key is retired".

**Cause.** The service replaced its certificate only at its next poll of the registry.

**Fix.** Each handshake compares the revision file with the revision that the service has read.

**Test.** `TestCertificateFollowsANewSigningKeyAtOnce`.

**Cost.** One small file is read per handshake.
