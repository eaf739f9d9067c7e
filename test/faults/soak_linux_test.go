package faults

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"treecast/internal/testutil/networktest"
)

// variablePart matches the numbers and hashes in file names.
var variablePart = regexp.MustCompile(`[0-9a-f]{8,}|[0-9]+`)

// boundBeyondTheRun matches the files whose bounds need more running time than the test has.
var boundBeyondTheRun = regexp.MustCompile(strings.Join([]string{
	`inbox/(.*\.keys|manifest|reserve) `, // An hour's keys go 6,000 checkpoints after its expiry.
	`inbox/.*\.checkpoints `,             // A file goes once it lists 16,384 positions.
	`data/outbox `,                       // Sealed receipts go after 2 minutes without a restart.
	`directory\.db `,                     // It is compacted beyond 16 MiB.
	`\.cells `,                           // It is replaced after 4 MiB.
	`signed-epoch\.bin `,                 // Each appointment adds 28 bytes.
}, "|"))

// measureFiles returns the count and the total bytes of the files of nodes, for each pattern of their paths.
func measureFiles(nodes Group) map[string]int64 {
	totals := map[string]int64{}
	for _, node := range nodes {
		node.Network.CheckNoError(filepath.WalkDir(node.Home, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || path == filepath.Join(node.Home, "log") {
				return err
			}
			info, err := entry.Info()
			if err == nil {
				pattern := variablePart.ReplaceAllString(path[len(node.Home):], "*")
				totals[pattern+" files"]++
				totals[pattern+" bytes"] += info.Size()
			}
			return err
		}))
	}
	return totals
}

// The clocks pass a year in steps of a week. The operator's service replaces keys by itself, and every fourth week has an appointment.
func TestNoFileGrowsWithTime(t *testing.T) {
	const weekCount = 52
	networktest.RunScenarios(t, []Scenario{{Name: "OneYear", IsLong: true, Spec: Spec{Relays: 5, HasOperator: true}, Run: func(network *Network, nodes Group) {
		var samples []map[string]int64
		network.RunOperator("set", "onion_key_lifetime_s=120") // so that the service publishes new keys within seconds
		network.WaitForNewestRoster(nodes...)
		network.Operator.Stop()
		nodes.Stop()
		for week := range weekCount {
			offset := time.Duration(week+1) * 7 * 24 * hour
			network.Operator.SetClockOffset(offset)
			network.LaunchService()
			nodes.RestartAt(offset)
			network.WaitForNewestRoster(nodes...)
			network.WaitUntil(2*minute, "all onion keys are replaced", func() bool {
				return len(nodes.Filter(func(node *Node) bool { return node.HasWarning("onion_key_overdue") })) == 0
			})
			if week%4 == 0 {
				network.AppointDirectories(nodes[week/4%2:][:4])
			}
			nodes.WaitForTips(minute, nodes.Broadcast(unlimited)...)
			network.Operator.Stop()
			nodes.Stop()
			samples = append(samples, measureFiles(append(nodes, network.Operator)))
		}
		for pattern, last := range samples[weekCount-1] {
			first, second, third := samples[weekCount/4][pattern], samples[weekCount/2][pattern], samples[3*weekCount/4][pattern]
			if first < second && second < third && third < last && last > first+first/10 && !boundBeyondTheRun.MatchString(pattern) {
				network.Errorf("%s grew with each quarter of the year: %d, %d, %d, %d", pattern, first, second, third, last)
			}
		}
	}}})
}
