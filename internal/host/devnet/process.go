package devnet

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
)

// logTailSize is the number of bytes of a node's log that an error quotes.
const logTailSize = 2048

// process is one run of a node.
type process struct {
	command *exec.Cmd
	// exited is closed once the process has been reaped.
	exited chan struct{}
}

// startProcess appends the output of command to logPath, and calls handleExit
// after the process has exited.
func startProcess(command *exec.Cmd, logPath string, handleExit func(*process)) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	killWithParent(command)
	started := &process{command: command, exited: make(chan struct{})}
	startResult := make(chan error)
	go func() {
		// killWithParent ties the process to this thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		startResult <- err
		if err == nil {
			_ = command.Wait() // command.ProcessState holds the result.
			close(started.exited)
			handleExit(started)
		}
	}()
	if err := <-startResult; err != nil {
		return nil, err
	}
	return started, nil
}

// isRunning is false for a nil process.
func (process *process) isRunning() bool {
	if process == nil {
		return false
	}
	select {
	case <-process.exited:
		return false
	default:
		return true
	}
}

func (process *process) kill() {
	_ = process.command.Process.Kill() // It fails only if the process has exited.
	<-process.exited
}

// ReadLogTail returns the last lines of the node's log for an error message.
func (node Node) ReadLogTail() string {
	logFile, err := os.Open(node.LogFile)
	if err != nil {
		return err.Error()
	}
	defer logFile.Close()
	// Seek fails in a shorter file, which is then read from its start.
	_, seekErr := logFile.Seek(-logTailSize, io.SeekEnd)
	tail, err := io.ReadAll(logFile)
	if err != nil {
		return err.Error()
	}
	if seekErr == nil {
		tail = tail[bytes.IndexByte(tail, '\n')+1:]
	}
	return fmt.Sprintf("end of %s:\n%s", node.LogFile, bytes.TrimSpace(tail))
}
