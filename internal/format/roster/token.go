package roster

import "time"

// TokenKey is the one RSA-2048 key with which the directory signs every member's
// rate-limit tokens. The zero value means that the network has no tokens.
type TokenKey struct {
	Modulus [256]byte
	// SealedPrime is a factor of Modulus, encrypted to the directory's transport key.
	SealedPrime [32 + 128 + 16]byte
}

// HasTokens reports whether the network has a token key and a directory to use it.
func (roster *Roster) HasTokens() bool {
	return roster.directory != noDirectory && roster.TokenKey.Modulus[0] != 0
}

// GetTokenInterval returns the time in which one member earns a token during a flood.
func (roster *Roster) GetTokenInterval() time.Duration {
	return time.Duration(roster.activeCount) * time.Second / time.Duration(roster.GetTokenIssueRate())
}

// GetTokenIssueRate returns the tokens per second that the directory signs during a flood.
// More than twice the capacity would deliver no more, and would only raise a flooder's share.
func (roster *Roster) GetTokenIssueRate() uint32 {
	return min(roster.Parameters.TokenIssueRate, 2*roster.Parameters.MaxBroadcastRate)
}
