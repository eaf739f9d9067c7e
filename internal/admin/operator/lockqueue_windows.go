package operator

// enterLockQueue does nothing, because Windows cannot lock a directory.
func enterLockQueue(string) (leave func()) { return func() {} }
