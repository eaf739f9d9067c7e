package operator

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
)

func TestFailedMappingIsNoDamage(t *testing.T) {
	if err := describeOpenError("registry.db", fmt.Errorf("mmap: %w", syscall.ENOMEM), true); errors.Is(err, errDamaged) {
		t.Errorf("the error is %v; expected the system's", err)
	}
	checkError(t, describeOpenError("registry.db", syscall.EIO, true), "is damaged")
}
