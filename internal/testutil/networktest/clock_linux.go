package networktest

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"treecast/internal/host/cli"
)

const clockVariable = "NETWORKTEST_CLOCK_OFFSET"

// RunTreecast is the command "treecast" for testscript.Main. It applies the node's clock offset.
func RunTreecast() {
	// The patch crashes a thread that is within the replaced bytes, so a process without an offset gets none.
	if offset, err := time.ParseDuration(os.Getenv(clockVariable)); err == nil && offset != 0 {
		if err := patchClock(os.Getpid(), offset); err != nil {
			log.Fatal(err)
		}
	}
	os.Exit(cli.Run(os.Args[1:]))
}

// patchClock shifts CLOCK_REALTIME for one process, by replacing clock_gettime in its private copy of
// the vDSO. Go ignores LD_PRELOAD, and a time namespace does not cover that clock.
func patchClock(processID int, offset time.Duration) error {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return err
	}
	mappings, err := process.ProcMaps()
	mappingIndex := slices.IndexFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Pathname == "[vdso]" })
	if mappingIndex < 0 {
		return errors.Join(errors.New("the process has no vDSO"), err)
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", processID), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	start, end := int64(mappings[mappingIndex].StartAddr), int64(mappings[mappingIndex].EndAddr)
	library, err := elf.NewFile(io.NewSectionReader(memory, start, end-start))
	if err != nil {
		return err
	}
	symbols, err := library.DynamicSymbols()
	symbolIndex := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "__vdso_clock_gettime" })
	if symbolIndex < 0 {
		return errors.Join(errors.New("the vDSO has no clock_gettime"), err)
	}
	// mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end; add qword [rsi], offset; end: ret
	code := []byte{0xb8, 0xe4, 0, 0, 0, 0x0f, 0x05, 0x85, 0xff, 0x75, 0x07, 0x48, 0x81, 0x06}
	code = append(binary.LittleEndian.AppendUint32(code, uint32(offset/time.Second)), 0xc3)
	_, err = memory.WriteAt(code, start+int64(symbols[symbolIndex].Value))
	return err
}

// SetClockOffset steps the node's wall clock, now and for later starts, to offset from the host's.
func (node *Node) SetClockOffset(offset time.Duration) {
	if node.clockOffset = offset; node.IsRunning() {
		node.Network.CheckNoError(patchClock(node.command.Process.Pid, offset))
	}
}

// RestartAt is Restart for a majority, with wall clocks at offset from the host's. Nodes that stay stopped get that offset too.
func (group Group) RestartAt(offset time.Duration) {
	network := group[0].Network
	group.Filter((*Node).IsRunning).Stop()
	for _, node := range network.Nodes {
		if !node.IsRunning() {
			node.SetClockOffset(offset)
		}
	}
	network.mutex.Lock()
	network.clockOffset = offset.Truncate(time.Second)
	network.mutex.Unlock()
	group.Start()
}

// GetNextHourOffset returns the clock offset that moves the present to the start of the next hour.
func GetNextHourOffset() time.Duration {
	return time.Until(time.Now().Truncate(time.Hour).Add(time.Hour + time.Second)).Truncate(time.Second)
}
