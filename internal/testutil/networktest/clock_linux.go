package networktest

import (
	"bufio"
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
	if offset, err := time.ParseDuration(os.Getenv(clockVariable)); err == nil && offset != 0 {
		if err := patchClock(os.Getpid(), offset); err != nil {
			log.Fatal(err)
		}
	}
	os.Exit(cli.Run(os.Args[1:]))
}

// patchClock shifts CLOCK_REALTIME for one Go process. Go ignores LD_PRELOAD, and a time namespace does not cover that clock.
// A thread may be within the vDSO's clock_gettime, so that code stays. The new code replaces clock_getres, which Go never calls.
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
	addresses := map[string]uint64{}
	for _, symbol := range symbols {
		addresses[symbol.Name] = uint64(start) + symbol.Value
	}
	oldAddress, newAddress := addresses["__vdso_clock_gettime"], addresses["__vdso_clock_getres"]
	if oldAddress == 0 || newAddress == 0 {
		return errors.Join(errors.New("the vDSO lacks clock_gettime or clock_getres"), err)
	}
	// mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end; add qword [rsi], offset; end: ret
	code := []byte{0xb8, 0xe4, 0, 0, 0, 0x0f, 0x05, 0x85, 0xff, 0x75, 0x07, 0x48, 0x81, 0x06}
	code = append(binary.LittleEndian.AppendUint32(code, uint32(offset/time.Second)), 0xc3)
	if _, err := memory.WriteAt(code, int64(newAddress)); err != nil {
		return err
	}
	return replacePointer(memory, oldAddress, newAddress)
}

// replacePointer sets the runtime's unexported variable that holds oldAddress, or newAddress already, to newAddress.
// The variable is in the section .noptrbss of this executable, which the process must be running too.
func replacePointer(memory *os.File, oldAddress, newAddress uint64) error {
	executable, err := elf.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	defer executable.Close()
	section := executable.Section(".noptrbss")
	reader := bufio.NewReader(io.NewSectionReader(memory, int64(section.Addr), int64(section.Size)))
	for address := section.Addr; ; address += 8 {
		var value uint64
		if err := binary.Read(reader, binary.LittleEndian, &value); err != nil {
			return fmt.Errorf("finding the runtime's pointer to clock_gettime: %w", err)
		}
		if value == oldAddress || value == newAddress {
			_, err := memory.WriteAt(binary.LittleEndian.AppendUint64(nil, newAddress), int64(address))
			return err
		}
	}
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
