//go:build unix

package runner

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"treecast/internal/lab/record"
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

// readCoreTime returns the totals since the host's start, or zero without /proc.
func readCoreTime() record.CoreTime {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return record.CoreTime{}
	}
	stat, _ := files.Stat() // zero after an error
	total := stat.CPUTotal
	return record.CoreTime{
		UserSeconds: total.User + total.Nice, KernelSeconds: total.System + total.IRQ + total.SoftIRQ,
		DiskWaitSeconds: total.Iowait, StealSeconds: total.Steal, IdleSeconds: total.Idle,
	}
}
