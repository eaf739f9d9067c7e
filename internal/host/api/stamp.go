package api

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/host/bootid"
)

const (
	// maxStoreAge is the age of a stamp up to which its requests may store a broadcast.
	maxStoreAge = outbox.AcceptedReceiptLifetime / 2
	// clockTolerance allows for corrections of the host's clock.
	clockTolerance = 10 * time.Second
)

// idempotencyStamp names a moment of this node before the first request of a submission.
// The node erases accepted keys, so only the stamp tells a new submission from a late repeat.
type idempotencyStamp struct {
	// issuedAt is by the host's wall clock, which continues across restarts.
	issuedAt time.Time
	// endCursor becomes unknown if the data directory is lost or rolled back.
	endCursor string
	// generation is the outbox's. A node that has not opened its data directory has neither this nor endCursor.
	generation uint64
	clocks     stampClocks
	// salt is random, and only the client keeps it. It is empty in the stamp of an earlier release.
	salt string
}

func newStamp(endCursor string, generation uint64, status Status) idempotencyStamp {
	return idempotencyStamp{time.Now(), endCursor, generation, readClocks(status), rand.Text()}
}

// stampClocks are the readings that a step of the wall clock does not change.
type stampClocks struct {
	// runID names the process, whose start is the origin of uptimeMilliseconds.
	runID, uptimeMilliseconds uint64
	// networkMilliseconds is 0 until the node has synchronized its clock.
	networkMilliseconds uint64
	// bootChecksum is that of the host's boot ID, or 0 if the host has none.
	bootChecksum uint64
}

var getBootID = bootid.GetID

func readClocks(status Status) stampClocks {
	clocks := stampClocks{runID: status.Run.ID, uptimeMilliseconds: uint64(status.Run.Uptime.Milliseconds())}
	clocks.bootChecksum = uint64(crc32.ChecksumIEEE([]byte(getBootID())))
	if !slices.ContainsFunc(status.Warnings, func(warning node.Warning) bool { return warning.Code == "clock_unsynchronized" }) {
		clocks.networkMilliseconds = uint64(status.Time.Network.Sub(0).Milliseconds())
	}
	return clocks
}

func (stamp idempotencyStamp) String() string {
	text := fmt.Sprintf("%d.%s.%d", stamp.issuedAt.UnixMilli(), stamp.endCursor, stamp.generation)
	if clocks := stamp.clocks; clocks != (stampClocks{}) || stamp.salt != "" {
		text += fmt.Sprintf(".%d.%d.%d", clocks.runID, clocks.uptimeMilliseconds, clocks.networkMilliseconds)
	}
	if stamp.clocks.bootChecksum != 0 || stamp.salt != "" {
		text += fmt.Sprintf(".%d", stamp.clocks.bootChecksum)
	}
	if stamp.salt != "" {
		text += "." + stamp.salt
	}
	return text
}

// measureUptimeAge returns for how long the node has run since stamp. It omits the time from a
// killed process's last write of the outbox, in which no key was durably erased.
func (stamp idempotencyStamp) measureUptimeAge(status Status) time.Duration {
	if stamp.clocks == (stampClocks{}) {
		return 0
	}
	var laterUptime time.Duration
	for _, run := range slices.Backward(append(slices.Clip(status.EarlierRuns), status.Run)) {
		// Every node writes its outbox once a minute, so a much older one may be from a snapshot of the machine.
		age := run.Uptime - time.Duration(stamp.clocks.uptimeMilliseconds)*time.Millisecond
		if run.ID == stamp.clocks.runID && age > -outbox.AcceptedReceiptLifetime {
			return laterUptime + max(0, age)
		}
		laterUptime += run.Uptime
	}
	return outbox.AcceptedReceiptLifetime // The outbox drops a run at this age.
}

// measureAge returns the greatest age that any clock gives stamp.
func (stamp idempotencyStamp) measureAge(status Status) time.Duration {
	age := max(time.Since(stamp.issuedAt), stamp.measureUptimeAge(status))
	if issued := stamp.clocks.networkMilliseconds; issued != 0 {
		age = max(age, time.Duration(readClocks(status).networkMilliseconds-issued)*time.Millisecond)
	}
	return age
}

// parseStamp returns nil for a request without a stamp.
func parseStamp(header http.Header) (*idempotencyStamp, error) {
	values := header.Values("Idempotency-Stamp")
	if len(values) == 0 {
		return nil, nil
	}
	// A missing or malformed field fails the comparison.
	var fields [8]string
	copy(fields[:], strings.SplitN(values[0], ".", len(fields)))
	parseField := func(index, bitSize int) uint64 {
		value, _ := strconv.ParseUint(fields[index], 10, bitSize)
		return value
	}
	stamp := &idempotencyStamp{
		time.UnixMilli(int64(parseField(0, 48))), fields[1], parseField(2, 64),
		stampClocks{parseField(3, 64), parseField(4, 43), parseField(5, 43), parseField(6, 32)}, fields[7],
	}
	if len(values) > 1 || stamp.String() != values[0] || header.Get("Idempotency-Key") == "" {
		return nil, newError(client.CodeInvalidRequest,
			"the Idempotency-Stamp header is %.100q; expected one idempotency_stamp of the status, and an Idempotency-Key", values[0])
	}
	return stamp, nil
}
