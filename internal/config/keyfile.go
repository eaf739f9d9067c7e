package config

import (
	"encoding/hex"
	"fmt"
	"os"
	"runtime"
	"strings"

	"treecast/internal/keys"
)

const secretFileMode = 0o600

// A key file is one line: a prefix that names the kind of key, then the secret
// seed in hexadecimal.
const (
	memberKeyPrefix   = "treecast-member-secret-1:"
	operatorKeyPrefix = "treecast-operator-secret-1:"
)

// ReadMemberKey reads a member's key file. It refuses a file that other users
// can access.
func ReadMemberKey(path string) (keys.MemberPrivate, error) {
	seed, err := readSeed(path, memberKeyPrefix)
	if err != nil {
		return keys.MemberPrivate{}, err
	}
	return keys.NewMemberPrivate(seed), nil
}

// WriteMemberKey writes the key file for keys.NewMemberPrivate(seed).
func WriteMemberKey(path string, seed [keys.Size]byte) error {
	return writeSeed(path, memberKeyPrefix, seed)
}

// WriteOperatorKey writes the key file for keys.NewOperatorPrivate(seed).
func WriteOperatorKey(path string, seed [keys.Size]byte) error {
	return writeSeed(path, operatorKeyPrefix, seed)
}

func writeSeed(path, prefix string, seed [keys.Size]byte) error {
	return os.WriteFile(path, fmt.Appendf(nil, "%s%x\n", prefix, seed), secretFileMode)
}

func readSeed(path, prefix string) (seed [keys.Size]byte, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return seed, fmt.Errorf("read key file: %w", err)
	}
	// Windows reports no meaningful permission bits.
	if mode := info.Mode().Perm(); mode&0o077 != 0 && runtime.GOOS != "windows" {
		return seed, fmt.Errorf("key file %s has mode %04o, so other users can access it; expected %04o", path, mode, secretFileMode)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return seed, fmt.Errorf("read key file: %w", err)
	}
	if seed, err = parseSeed(text, prefix); err != nil {
		return seed, fmt.Errorf("key file %s: %w", path, err)
	}
	return seed, nil
}

// parseSeed never quotes text in an error, because text is secret.
func parseSeed(text []byte, prefix string) (seed [keys.Size]byte, err error) {
	digits, hasPrefix := strings.CutPrefix(strings.TrimSpace(string(trimByteOrderMark(text))), prefix)
	if seed, err = parseHexKey(digits); !hasPrefix || err != nil {
		return [keys.Size]byte{}, fmt.Errorf("expected %q followed by %d hexadecimal digits", prefix, 2*keys.Size)
	}
	return seed, nil
}

func parseHexKey(digits string) (key [keys.Size]byte, err error) {
	if len(digits) != hex.EncodedLen(keys.Size) {
		return key, hex.ErrLength
	}
	_, err = hex.Decode(key[:], []byte(digits))
	return key, err
}
