package operator

import "os"

// unlockAndClose only closes file, because a lock on Windows ends with its handle.
func unlockAndClose(file *os.File) { _ = file.Close() }
