package roster

import (
	"slices"
	"time"
)

// MaxTokenGrantCount is the largest number of directories.
const MaxTokenGrantCount = 6

// TokenKey is the one RSA-2048 key with which the monitor signs every member's
// rate-limit tokens. The zero value means that the network has no tokens.
type TokenKey struct {
	Modulus [256]byte
	// SealedPrime is a factor of Modulus, encrypted to the transport key of the roster's directory.
	SealedPrime SealedPrime
	Grants      TokenGrants
}

// SealedPrime is an HPKE encapsulated key and ciphertext.
type SealedPrime [32 + 128 + 16]byte

// TokenGrants gives the other directories the private token key. It is an extension
// field, which has no room for a SealedPrime each.
type TokenGrants struct {
	// WrappedPrime is the factor, encrypted with the wrapping key.
	WrappedPrime [128 + 16]byte
	// The first Count elements of Entries are in use.
	Count   uint8
	Entries [MaxTokenGrantCount]TokenGrant
}

// TokenGrant is the wrapping key, encrypted to the transport key of Member.
type TokenGrant struct {
	Member    Index
	SealedKey [32 + 16 + 16]byte
}

// ListGrants returns the grants that are in use.
func (key *TokenKey) ListGrants() []TokenGrant {
	return key.Grants.Entries[:min(key.Grants.Count, MaxTokenGrantCount)]
}

// IsGrantedTo reports whether the key has a grant for member.
func (key *TokenKey) IsGrantedTo(member Index) bool {
	return slices.ContainsFunc(key.ListGrants(), func(grant TokenGrant) bool { return grant.Member == member })
}

// HasTokens reports whether the network has a token key and a directory to use it.
func (roster *Roster) HasTokens() bool {
	return roster.directory != noDirectory && roster.TokenKey.Modulus[0] != 0
}

// GetTokenInterval returns the time in which one member earns a token during a flood.
func (roster *Roster) GetTokenInterval() time.Duration {
	return time.Duration(roster.activeCount) * time.Second / time.Duration(roster.GetTokenIssueRate())
}

// GetTokenIssueRate returns the tokens per second that the monitor signs during a flood.
// More than twice the capacity would deliver no more, and would only raise a flooder's share.
func (roster *Roster) GetTokenIssueRate() uint32 {
	return min(roster.Parameters.TokenIssueRate, 2*roster.Parameters.MaxBroadcastRate)
}

// From minDiscountedRate on, max_broadcast_rate counts tips by their size, down to 40% of the largest. A lower
// setting protects what each tip costs whatever its size, such as the offers and listings in a download budget.
const (
	minDiscountedRate       = 500
	smallTipDiscountPercent = 60
)

// GetSmallTipDiscountPercent returns how much less than the largest tip a small one counts toward MaxBroadcastRate.
func (parameters Parameters) GetSmallTipDiscountPercent() int {
	if parameters.MaxBroadcastRate < minDiscountedRate {
		return 0
	}
	return smallTipDiscountPercent
}

// GetTokenThresholdRate returns the messages per second above which the chain requires tokens, or 0 if it does not decide that.
func (roster *Roster) GetTokenThresholdRate() uint32 {
	if !roster.HasTokens() || roster.Parameters.TokenThresholdPercent == 0 {
		return 0
	}
	return uint32(max(uint64(roster.Parameters.MaxBroadcastRate)*uint64(roster.Parameters.TokenThresholdPercent)/100, 1))
}
