package enrollment

import (
	"os"

	"golang.org/x/sys/unix"
)

// preferTemporaryOption is IPV6_PREFER_TEMPADDR.
const preferTemporaryOption = 63

// preferStableSource keeps an IPv6 socket from selecting a temporary address, which expires within days.
func preferStableSource(socket uintptr) error {
	return os.NewSyscallError(
		"setsockopt",
		unix.SetsockoptInt(int(socket), unix.IPPROTO_IPV6, preferTemporaryOption, 0),
	)
}
