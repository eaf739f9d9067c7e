package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/testutil/rostertest"
)

const (
	day             = 24 * time.Hour
	uptimeStartTime = clock.Network(20_000 * day)
)

// checkUptimeWarning expects no warning if expected is empty.
func checkUptimeWarning(t *testing.T, name string, history uptimeHistory, now clock.Network, memberCount int, expected string) {
	t.Helper()
	warning, exists := history.findWarning(now, rostertest.NewNetwork(t, 4, nil).Roster.SimulateAsLarge(memberCount))
	if exists != (expected != "") || !strings.Contains(warning.Message, expected) {
		t.Errorf("%s: the warning is %q; expected %q", name, warning.Message, expected)
	}
}

func TestUptimeWarningFollowsTheSchedule(t *testing.T) {
	const week, usuallyOff = 7 * day, "online for only"
	isAlwaysOn := func(time.Duration) bool { return true }
	for _, test := range []struct {
		name        string
		memberCount int
		duration    time.Duration
		isOnline    func(age time.Duration) bool
		expected    string
	}{
		{"new among 1,000", 1000, 7 * time.Hour, isAlwaysOn, "new"},
		{"established among 1,000", 1000, 8 * time.Hour, isAlwaysOn, ""},
		{"new among 50,000", 50_000, 8 * time.Minute, isAlwaysOn, "new"},
		{"established among 50,000", 50_000, 10 * time.Minute, isAlwaysOn, ""},
		{"off at weekends", 1000, 8 * week, func(age time.Duration) bool { return age%week < 5*day }, ""},
		{"off at night", 1000, 8 * week, func(age time.Duration) bool { return age%day < 16*time.Hour }, ""},
		{"back after 4 days", 1000, 8 * week, func(age time.Duration) bool { return age < 8*week-4*day }, ""},
		{"back after 5 days", 1000, 8 * week, func(age time.Duration) bool { return age < 8*week-5*day }, usuallyOff},
		{"at the end of 6 hours a day", 50_000, 8*week + 6*time.Hour, func(age time.Duration) bool { return age%day < 6*time.Hour }, usuallyOff},
		{"second run of 20 minutes", 50_000, day, func(age time.Duration) bool { return age < 20*time.Minute }, usuallyOff},
		{"on for 5 days after weeks off", 1000, 8 * week, func(age time.Duration) bool { return age == 0 || age > 8*week-5*day }, ""},
	} {
		var history uptimeHistory
		for age := time.Duration(0); age < test.duration; age += time.Minute {
			if test.isOnline(age) {
				history = history.extend(uptimeStartTime.Add(age))
			}
		}
		checkUptimeWarning(t, test.name, history, uptimeStartTime.Add(test.duration), test.memberCount, test.expected)
	}
}

func TestUptimeWithoutAValidFileComesFromTheEarlierRuns(t *testing.T) {
	path := filepath.Join(t.TempDir(), "uptime")
	for _, content := range []string{"", `{"Online":-1}`, `{"Online":9000000000000000000}`, "\x00"} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		for _, test := range []struct {
			name            string
			uptime, offline time.Duration
			headTime        clock.Network
			expected        string
		}{
			{"always on", 30 * day, time.Hour, uptimeStartTime, ""},
			{"part-time", 6 * time.Hour, 18 * time.Hour, uptimeStartTime, "online for only"},
			{"never connected", day, 0, 0, "online for only 0%"},
			{"new", 0, 0, 0, "new"},
		} {
			file := openUptimeFile(path, []outbox.Run{{}, {ID: 1, Uptime: test.uptime}}, chain.Header{Time: test.headTime}, slog.New(slog.DiscardHandler))
			checkUptimeWarning(t, test.name, file.getHistory(), uptimeStartTime.Add(test.offline), 1000, test.expected)
		}
	}
}
