// Package bootid identifies the current start of the host's kernel.
package bootid

import (
	"os"
	"strings"
	"sync"
)

// GetID returns an empty string on a system other than Linux.
var GetID = sync.OnceValue(func() string {
	text, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(text))
})
