//go:build !unix

package runner

import (
	"errors"
	"time"
)

const canSuspend = false

func (run *runner) setSuspended(*peer, bool) error { return errors.ErrUnsupported }

func readCPUTime(int) (time.Duration, error) { return 0, errors.ErrUnsupported }

func readPSSBytes(int) (uint64, error) { return 0, errors.ErrUnsupported }
