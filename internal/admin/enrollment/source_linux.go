package enrollment

import (
	"os"

	"golang.org/x/sys/unix"
)

// preferPublicSource is IPV6_PREFER_SRC_PUBLIC of RFC 5014.
const preferPublicSource = 2

// preferStableSource keeps an IPv6 socket from selecting a temporary address, which expires within days.
func preferStableSource(socket uintptr) error {
	return os.NewSyscallError(
		"setsockopt",
		unix.SetsockoptInt(int(socket), unix.IPPROTO_IPV6, unix.IPV6_ADDR_PREFERENCES, preferPublicSource),
	)
}
