//go:build !linux && !darwin

package enrollment

import "errors"

// preferStableSource fails, because this system selects temporary addresses and has no option against it.
func preferStableSource(uintptr) error {
	return hostError{errors.New("this system would register a temporary IPv6 address; " +
		"pass its stable one with --address, or use --relay no")}
}
