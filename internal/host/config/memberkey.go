package config

import (
	"encoding/binary"
	"fmt"
	"os"

	"treecast/internal/admin/rotation"
	"treecast/internal/format/keys"
)

const memberKeyPrefix = "treecast-member-secret-1:"

// MemberSecrets is the content of a member's key file. No onion key can be derived
// from the rest of it, so one that is removed from the file is gone.
type MemberSecrets struct {
	LongTermSeed keys.LongTermSeed
	Keyring      rotation.Keyring
}

// GetPrivate returns the member's keys, with the onion key that was last in force.
func (secrets MemberSecrets) GetPrivate() keys.MemberPrivate {
	return secrets.LongTermSeed.DeriveKeys(secrets.Keyring.Current)
}

// Format returns the text of the key file.
func (secrets MemberSecrets) Format() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, secrets) // All fields have a fixed size.
	return fmt.Appendf(nil, "%s%x\n", memberKeyPrefix, encoded)
}

// ReadMemberSecrets reads a member's key file. It refuses a file that other users
// can access.
func ReadMemberSecrets(path string) (MemberSecrets, error) {
	return readSecret[MemberSecrets](path, memberKeyPrefix)
}

// ReadMemberKey is ReadMemberSecrets followed by GetPrivate.
func ReadMemberKey(path string) (keys.MemberPrivate, error) {
	secrets, err := ReadMemberSecrets(path)
	if err != nil {
		return keys.MemberPrivate{}, err
	}
	return secrets.GetPrivate(), nil
}

// FormatMemberKey returns the key file for keys.NewMemberPrivate(seed). It does not
// contain seed.
func FormatMemberKey(seed [keys.Size]byte) []byte {
	longTerm, onion := keys.SplitMemberSeed(seed)
	return MemberSecrets{longTerm, rotation.NewKeyring(onion)}.Format()
}

// WriteMemberKey writes the result of FormatMemberKey.
func WriteMemberKey(path string, seed [keys.Size]byte) error {
	return os.WriteFile(path, FormatMemberKey(seed), SecretFileMode)
}
