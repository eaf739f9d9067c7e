//go:build !amd64

package x25519batch

// IsSupported reports whether ComputeProducts may be called.
var IsSupported = false

// ComputeProducts needs IsSupported.
func ComputeProducts([]Product) { panic("x25519batch: unsupported processor") }
