//go:build unix

package config

import (
	"fmt"
	"os"
	"os/user"
	"syscall"
)

// CheckOwner returns an error if root runs this process, and another user owns one of paths. The
// files that root would write beside them have SecretFileMode, so that user could not read them.
func CheckOwner(paths ...string) error {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil || os.Geteuid() != 0 {
			continue
		}
		if status, isUnix := info.Sys().(*syscall.Stat_t); isUnix && status.Uid != 0 {
			name := fmt.Sprintf("#%d", status.Uid)
			if owner, err := user.LookupId(name[1:]); err == nil {
				name = owner.Username
			}
			return fmt.Errorf("%s belongs to the user %s, who could not read the files that root writes; "+
				"run this command with \"sudo -Hu '%[2]s'\"", path, name)
		}
	}
	return nil
}
