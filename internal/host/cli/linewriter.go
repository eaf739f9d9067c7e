package cli

import (
	"bufio"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

const (
	outputBufferSize = 64 << 10
	// atomicWriteSize is PIPE_BUF of Linux: a pipe takes all of such a write, or nothing.
	atomicWriteSize = 4096
)

// lineWriter never flushes within one Write. After an interrupt, the output would otherwise end
// with a valid cursor and a part of its payload.
type lineWriter struct{ *bufio.Writer }

// newLineWriter also delays the process's termination by a signal while a line is partly written.
func newLineWriter(file *os.File) lineWriter {
	bufferSize := atomicWriteSize
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		bufferSize = outputBufferSize
	}
	guarded, signals := &guardedFile{file: file}, make(chan os.Signal, 1)
	for _, stopSignal := range []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP} {
		if !signal.Ignored(stopSignal) {
			signal.Notify(signals, stopSignal)
		}
	}
	go func() {
		received := <-signals
		signal.Stop(signals)
		time.AfterFunc(forcedExitDelay, func() { raiseSignal(received) })
		guarded.mutex.Lock()
		raiseSignal(received)
	}()
	return lineWriter{bufio.NewWriterSize(guarded, bufferSize)}
}

func (writer lineWriter) Write(line []byte) (int, error) {
	if len(line) > writer.Available() {
		if err := writer.Flush(); err != nil {
			return 0, err
		}
	}
	return writer.Writer.Write(line)
}

// guardedFile holds mutex during each write that is not atomic.
type guardedFile struct {
	file  *os.File
	mutex sync.Mutex
}

func (guarded *guardedFile) Write(lines []byte) (int, error) {
	if len(lines) > atomicWriteSize {
		guarded.mutex.Lock()
		defer guarded.mutex.Unlock()
	}
	return guarded.file.Write(lines)
}

// raiseSignal terminates the process. On Windows, which cannot send received, it exits with exitFailure.
func raiseSignal(received os.Signal) {
	if process, err := os.FindProcess(os.Getpid()); err != nil || process.Signal(received) != nil {
		os.Exit(exitFailure)
	}
}
