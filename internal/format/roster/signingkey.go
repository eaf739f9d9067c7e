package roster

import "treecast/internal/format/keys"

// GetSigningKey returns the key that has signed the roster.
func (roster *Roster) GetSigningKey() keys.SigningPublic {
	start, _ := parsePrefix(roster.certificate.encoded, roster.operator) // Parse has accepted it.
	return start.Delegation.Key
}
