# One operator command under plain `sudo` stopped the service

**Found by** an independent test of the operator's tools.

**Symptom.** `join` got 503, and the service's user could not open the registry.

**Cause.** Root replaced `registry.revision` with a file that only root could read. `join` and `node` replace key files in the
same way.

**Fix.** Root's commands refuse to write if another user owns the registry, the desk's configuration or its key, and name that
user.

**Test.** `TestRootWritesNoFileBesideThoseOfAnotherUser`.

**Cost.** A container that runs as root on another user's files has to run as that user.
