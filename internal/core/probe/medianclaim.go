package probe

import (
	"slices"

	"treecast/internal/format/clock"
)

// recentClaims is a ring buffer of the MissedUntil of the latest replies. A proof of a majority needs about
// as many, so they are as recent as that proof.
type recentClaims struct {
	values    [32]clock.Network
	nextIndex int
}

func (claims *recentClaims) add(missedUntil clock.Network) {
	claims.values[claims.nextIndex], claims.nextIndex = missedUntil, (claims.nextIndex+1)%len(claims.values)
}

// GetMedianClaim returns the MissedUntil that over half of the latest replies reach, or 0. It ignores values after now.
func (prober *Prober) GetMedianClaim(now clock.Network) clock.Network {
	values := prober.recentClaims.values
	claims := slices.DeleteFunc(values[:], func(claim clock.Network) bool { return claim <= 0 || claim > now })
	if len(claims) <= len(values)/2 {
		return 0
	}
	slices.Sort(claims)
	return claims[len(claims)-1-len(values)/2]
}
