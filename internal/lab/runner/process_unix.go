//go:build unix

package runner

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const canSuspend = true

func (run *runner) setSuspended(target *peer, isSuspended bool) error {
	if isSuspended {
		return run.cluster.SignalNode(target.Index, syscall.SIGSTOP)
	}
	return run.cluster.SignalNode(target.Index, syscall.SIGCONT)
}

// ReadCPUTime returns a process's user and system time. It fails without /proc.
func ReadCPUTime(pid int) (time.Duration, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second)), err
}

// ReadPSSBytes returns a process's proportional set size. It fails without /proc.
func ReadPSSBytes(pid int) (uint64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	rollup, err := process.ProcSMapsRollup()
	return rollup.Pss, err
}
