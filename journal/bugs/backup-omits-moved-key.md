# `backup` omitted the directory node's key if `key_file` was set

**Found by** an independent test of the operator's tools.

**Symptom.** It exited with 0, and the restored service could not run.

**Cause.** It assumed the default path, and ignored every missing file.

**Fix.** It reads the configured path, stores the key and the configuration with the default one, and fails without a key.

**Test.** `TestBackupHasAKeyFromAnotherPath`.

**Cost.** The copy of `node.toml` has no comments.
