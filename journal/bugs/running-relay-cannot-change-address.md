# A relay whose address had changed could not join again while its node ran

**Found by** an independent test of ordinary set-ups.

**Symptom.** The warning `address_changed` says to join again, but `join` failed with "its port is in use".

**Cause.** The node holds the port, so `join` cannot answer the relay test, and the service skipped that test only for an unchanged address.

**Fix.** The service calls the node at the new address, and admits it if it answers with the desk's listed key.

**Cost.** That call tests neither UDP nor the upload, as with a new key at the same address. The monitor leaves out a relay that fails them.

**Test.** `TestRunningRelayRegistersItsNewAddress`.
