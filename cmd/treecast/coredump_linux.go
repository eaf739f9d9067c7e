package main

import "golang.org/x/sys/unix"

// disableCoreDumps keeps pending tips and keys out of core dumps. RLIMIT_CORE would not, because
// the kernel ignores it for a core_pattern that is a pipe. An exec undoes the call.
func disableCoreDumps() error { return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) }
