package networktest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"treecast/internal/host/rosterfile"
	"treecast/internal/host/wait"
	"treecast/internal/testutil/outboxtest"
)

// ListFiles returns the paths that match pattern within the data directory.
func (node *Node) ListFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(node.Config.DataDir, pattern))
	node.Network.CheckNoError(err)
	return paths
}

// FindFiles is ListFiles for a pattern that must match.
func (node *Node) FindFiles(pattern string) []string {
	node.Network.Helper()
	paths := node.ListFiles(pattern)
	node.Network.Check(len(paths) > 0, "%s has no file %s", node.Name, pattern)
	return paths
}

// RecordDiskLoss lets the node reject its reader's cursor once, and forget the tips that are pending now.
func (node *Node) RecordDiskLoss() {
	node.Network.mutex.Lock()
	defer node.Network.mutex.Unlock()
	node.mayRejectCursor = true
	for _, tip := range node.unsettledTips {
		tip.mayBeLost = true
	}
}

// EraseDisk removes the data directory of a stopped node.
func (node *Node) EraseDisk() {
	node.RecordDiskLoss()
	node.Network.CheckNoError(os.RemoveAll(node.Config.DataDir))
}

// EraseLog removes the inbox of a stopped node, and keeps its outbox.
func (node *Node) EraseLog() {
	node.Network.CheckNoError(os.RemoveAll(filepath.Join(node.Config.DataDir, "inbox")))
	node.Network.mutex.Lock()
	defer node.Network.mutex.Unlock()
	node.mayRejectCursor = true
}

// BackUpDisk copies the data directory, during a pause if the node runs. restore needs a stopped node.
func (node *Node) BackUpDisk() (restore func()) {
	if node.IsRunning() {
		node.Pause()
		defer node.Resume()
	}
	backup, err := os.MkdirTemp(node.Network.directory, "backup")
	node.Network.CheckNoError(err)
	node.Network.RunProgram("cp", "-aT", node.Config.DataDir, backup)
	return func() {
		node.EraseDisk()
		node.Network.RunProgram("cp", "-aT", backup, node.Config.DataDir)
	}
}

// LimitDisk restarts the node with its data directory on a tmpfs of sizeMiB.
func (node *Node) LimitDisk(sizeMiB int) {
	node.Stop()
	node.Network.RunScript(fmt.Sprintf("cp -aT %[1]s %[1]s.copy; mount -t tmpfs -o size=%[2]dm,mode=700 tmpfs %[1]s; cp -aT %[1]s.copy %[1]s",
		node.Config.DataDir, sizeMiB))
	node.hasLimitedDisk = true
	node.Start()
}

// FillDisk leaves freeBytes on the file system of LimitDisk, and returns the path of the file that takes the rest.
func (node *Node) FillDisk(freeBytes int64) (path string) {
	filler := node.openFiller()
	defer filler.Close()
	appendUntilFull(filler)
	info, err := filler.Stat()
	node.Network.CheckNoError(err)
	node.Network.CheckNoError(filler.Truncate(info.Size() - freeBytes))
	return filler.Name()
}

// KeepDiskFull takes every free block of LimitDisk's file system within 2 ms, until the test ends.
func (node *Node) KeepDiskFull() {
	filler := node.openFiller()
	appendUntilFull(filler)
	node.Network.workers.Go(func() {
		defer filler.Close()
		for wait.Sleep(node.Network.ctx, 2*time.Millisecond) == nil {
			appendUntilFull(filler)
		}
	})
}

func (node *Node) openFiller() *os.File {
	node.Network.Check(node.hasLimitedDisk, "%s needs LimitDisk before its disk is filled", node.Name)
	node.setFault(faultFullDisk, true)
	filler, err := os.OpenFile(filepath.Join(node.Config.DataDir, "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	node.Network.CheckNoError(err)
	return filler
}

func appendUntilFull(filler *os.File) {
	for block := make([]byte, 4096); ; {
		if _, err := filler.Write(block); err != nil {
			return
		}
	}
}

func (node *Node) getTracePath() string { return filepath.Join(node.Home, "strace.log") }

func (node *Node) listTracerArguments(injection string, paths []string) []string {
	calls, _, _ := strings.Cut(injection, ":")
	arguments := []string{"-f", "-qq", "-o", node.getTracePath(), "-e", "signal=none", "-e", "trace=" + calls, "-e", "inject=" + injection}
	for _, path := range paths {
		arguments = append(arguments, "-P", path)
	}
	return arguments
}

// Inject makes system calls of the running node fail or wait, until StopInjection or its exit. injection has the
// syntax of strace, as in "fsync,fdatasync:error=EIO". paths, if there are any, restrict it to those files.
func (node *Node) Inject(injection string, paths ...string) {
	node.Network.Helper()
	node.setFault(faultSystemCalls, true)
	node.tracer = exec.Command("strace", append(node.listTracerArguments(injection, paths), "-p", strconv.Itoa(node.command.Process.Pid))...)
	node.Network.CheckNoError(node.tracer.Start())
	node.Network.WaitUntil(SetupTimeout, "strace has attached", func() bool { return node.countThreads(`TracerPid:\t0`) == 0 })
}

// LaunchWithInjection is Launch with an injection that lasts from the first system call to the exit.
func (node *Node) LaunchWithInjection(injection string, paths ...string) {
	node.setFault(faultSystemCalls, true)
	node.Launch(append([]string{"strace", "-D", "--seccomp-bpf"}, node.listTracerArguments(injection, paths)...)...)
}

// StopInjection ends Inject.
func (node *Node) StopInjection() {
	if node.tracer != nil {
		_, _ = node.tracer.Process.Signal(syscall.SIGTERM), node.tracer.Wait() // It may have exited with the node.
		node.tracer = nil
	}
	node.setFault(faultSystemCalls, false)
}

// CountInjectedErrors returns how many system calls the latest injection has failed.
func (node *Node) CountInjectedErrors() int {
	trace, err := os.ReadFile(node.getTracePath())
	node.Network.CheckNoError(err)
	return strings.Count(string(trace), "(INJECTED)")
}

// countThreads returns the number of the node's threads whose status in /proc matches pattern.
func (node *Node) countThreads(pattern string) (count int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.command.Process.Pid))
	for _, path := range paths {
		if status, _ := os.ReadFile(path); regexp.MustCompile(pattern).Match(status) {
			count++
		}
	}
	return count
}

// ReadOutboxContent returns what the holder of the node's disk can read: the bytes of the outbox's files, and what their keys decrypt.
func (node *Node) ReadOutboxContent() (content []byte) {
	for _, path := range node.FindFiles("outbox*") {
		data, _ := os.ReadFile(path) // A temporary file may be gone.
		content = append(content, data...)
	}
	members, err := rosterfile.ReadRoster(node.Config.RosterFile, node.Config.OperatorKey)
	node.Network.CheckNoError(err)
	decrypted, err := outboxtest.DecryptFile(members.NetworkID(), node.FindFiles("outbox")[0])
	node.Network.CheckNoError(err)
	return append(content, decrypted...)
}
