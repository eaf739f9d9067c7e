// Package x25519batch computes eight X25519 functions at once with AVX-512 IFMA.
package x25519batch

import "github.com/cloudflare/circl/dh/x25519"

// LaneCount products take as long as one.
const LaneCount = 8

// Product is one evaluation of X25519. Result is zero if Point has a low order.
type Product struct{ Scalar, Point, Result x25519.Key }
