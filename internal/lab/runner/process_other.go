//go:build !unix

package runner

import (
	"errors"
	"time"
)

const canSuspend = false

func (run *runner) setSuspended(*peer, bool) error { return errors.ErrUnsupported }

// ReadCPUTime needs /proc.
func ReadCPUTime(int) (time.Duration, error) { return 0, errors.ErrUnsupported }

// ReadPSSBytes needs /proc.
func ReadPSSBytes(int) (uint64, error) { return 0, errors.ErrUnsupported }
