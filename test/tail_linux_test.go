package test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/testutil/messagetest"
)

// isWritingToFullPipe reports whether a thread of the process is blocked in a write to standard output.
func isWritingToFullPipe(process *os.Process) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", process.Pid))
	return slices.ContainsFunc(paths, func(path string) bool {
		call, _ := os.ReadFile(path)
		return bytes.HasPrefix(call, fmt.Appendf(nil, "%d 0x1 ", syscall.SYS_WRITE))
	})
}

func TestTerminatedTailLeavesWholeLinesInAFullPipe(t *testing.T) {
	for _, payloadSize := range []int{100, client.MaxPayloadSize} {
		t.Run(fmt.Sprint(payloadSize), func(t *testing.T) {
			ctx := startParallelTest(t)
			cluster, payload := createCluster(t, 4), strings.Repeat("x", payloadSize)
			fillLog(t, cluster.Network, 0, func(log inbox.Log, now clock.Network) {
				feed := messagetest.NewChannel(cluster.Roster.NetworkID(), "feed")
				for range 2000 {
					log.AppendMessage(feed.Sign(message.GetHour(now), payload), now)
				}
			})
			command := exec.CommandContext(ctx, "treecast", "tail", "--follow", "--config", startWithoutPeers(ctx, t, cluster, 0).ConfigFile)
			output, err := command.StdoutPipe()
			checkNoError(t, err)
			checkNoError(t, command.Start())
			_, err = io.CopyN(io.Discard, output, 13_000)
			checkNoError(t, err)
			waitUntil(ctx, t, "the pipe is full", func() bool { return isWritingToFullPipe(command.Process) })
			checkNoError(t, command.Process.Signal(syscall.SIGTERM))
			time.Sleep(200 * time.Millisecond)
			rest, err := io.ReadAll(output)
			checkNoError(t, err)
			if !bytes.HasSuffix(rest, []byte(payload+"\n")) {
				t.Errorf("the output ends with %d bytes of a line", len(rest)-bytes.LastIndexByte(rest, '\n')-1)
			}
			if err := command.Wait(); fmt.Sprint(err) != "signal: terminated" {
				t.Errorf("tail ended with %v; expected the signal", err)
			}
		})
	}
}
