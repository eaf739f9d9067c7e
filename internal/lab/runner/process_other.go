//go:build !unix

package runner

import (
	"errors"
	"time"

	"treecast/internal/lab/record"
)

const canSuspend = false

func (run *runner) setSuspended(*peer, bool) error { return errors.ErrUnsupported }

// ReadCPUTime needs /proc.
func ReadCPUTime(int) (time.Duration, error) { return 0, errors.ErrUnsupported }

// ReadPSSBytes needs /proc.
func ReadPSSBytes(int) (uint64, error) { return 0, errors.ErrUnsupported }

func readCoreTime() record.CoreTime { return record.CoreTime{} }
