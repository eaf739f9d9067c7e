package config

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"os"
	"runtime"
	"strings"

	"treecast/internal/format/keys"
)

// SecretFileMode lets only the owner access a file.
const SecretFileMode = 0o600

// A key file is one line: a prefix that names the kind of key, then the secret in
// hexadecimal.
const operatorKeyPrefix = "treecast-operator-secret-1:"

// WriteOperatorKey writes the key file for keys.NewOperatorPrivate(seed).
func WriteOperatorKey(path string, seed [keys.Size]byte) error {
	return os.WriteFile(path, FormatOperatorKey(seed), SecretFileMode)
}

// FormatOperatorKey returns the content of the operator's key file.
func FormatOperatorKey(seed [keys.Size]byte) []byte {
	return fmt.Appendf(nil, "%s%x\n", operatorKeyPrefix, seed)
}

// ReadOperatorKey reads the operator's key file. It refuses a file that other users
// can access.
func ReadOperatorKey(path string) (keys.OperatorPrivate, error) {
	seed, err := readSecret[[keys.Size]byte](path, operatorKeyPrefix)
	if err != nil {
		return keys.OperatorPrivate{}, err
	}
	return keys.NewOperatorPrivate(seed), nil
}

// readSecret reads a key file. Secret must have a fixed size.
func readSecret[Secret any](path, prefix string) (secret Secret, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return secret, fmt.Errorf("read key file: %w", err)
	}
	// Windows reports no meaningful permission bits.
	if mode := info.Mode().Perm(); mode&0o077 != 0 && runtime.GOOS != "windows" {
		return secret, fmt.Errorf("key file %s has mode %04o, so other users can access it; expected %04o", path, mode, SecretFileMode)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return secret, fmt.Errorf("read key file: %w", err)
	}
	if secret, err = parseSecret[Secret](text, prefix); err != nil {
		return secret, fmt.Errorf("key file %s: %w", path, err)
	}
	return secret, nil
}

// parseSecret never quotes text in an error.
func parseSecret[Secret any](text []byte, prefix string) (secret Secret, err error) {
	digits, hasPrefix := strings.CutPrefix(strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff")), prefix)
	encoded, err := hex.DecodeString(digits)
	if size := binary.Size(secret); !hasPrefix || err != nil || len(encoded) != size {
		return secret, fmt.Errorf("expected %q followed by %d hexadecimal digits", prefix, 2*size)
	}
	_, err = binary.Decode(encoded, binary.BigEndian, &secret)
	return secret, err
}

func parseHexKey(digits string) (key [keys.Size]byte, err error) {
	if len(digits) != hex.EncodedLen(keys.Size) {
		return key, hex.ErrLength
	}
	_, err = hex.Decode(key[:], []byte(digits))
	return key, err
}
