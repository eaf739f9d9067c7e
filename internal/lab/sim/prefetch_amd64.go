package sim

// prefetchRanges starts to load ranges into the cache. An address that is no longer in use does no harm.
//
//go:noescape
func prefetchRanges(ranges []memoryRange)
