package sim

import (
	"flag"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/testutil/scenariotest"
)

var soakDayCount = flag.Int("soak-days", 0, "the days that TestNoTableGrowsWithTime simulates; some tables need 364 to reach their bounds")

// tableCounter counts the elements of the maps and slices that are reachable from a value, for each struct field.
type tableCounter struct {
	countByField map[string]int
	visited      map[[2]any]bool
	// skippedPath is the prefix of the packages whose structs are not entered.
	skippedPath string
}

func countElements(root any, skippedPath string) map[string]int {
	counter := tableCounter{map[string]int{}, map[[2]any]bool{}, skippedPath}
	counter.visit(reflect.ValueOf(root), "")
	return counter.countByField
}

func (counter tableCounter) visit(value reflect.Value, field string) {
	switch value.Kind() {
	case reflect.Interface:
		counter.visit(value.Elem(), field)
	case reflect.Pointer:
		if key := [2]any{value.Type(), value.UnsafePointer()}; !counter.visited[key] {
			counter.visited[key] = true
			counter.visit(value.Elem(), field)
		}
	case reflect.Struct:
		for index := 0; index < value.NumField() && !strings.HasPrefix(value.Type().PkgPath(), counter.skippedPath); index++ {
			counter.visit(value.Field(index), value.Type().String()+"."+value.Type().Field(index).Name)
		}
	case reflect.Map:
		counter.countByField[field] += value.Len()
		for entry := value.MapRange(); entry.Next(); {
			counter.visit(entry.Value(), field)
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice {
			counter.countByField[field] += value.Len()
		}
		for index := 0; index < value.Len() && value.Type().Elem().Kind() >= reflect.Array; index++ {
			counter.visit(value.Index(index), field)
		}
	default:
	}
}

// listGrowingTables returns the fields whose mean count rises by over a tenth and by over one element from each
// of the last three quarters of samples to the next.
func listGrowingTables(samples []map[string]int) (descriptions []string) {
	quarterLength := len(samples) / 4
	for _, field := range slices.Sorted(maps.Keys(samples[len(samples)-1])) {
		var means [4]float64
		for index, sample := range samples[:4*quarterLength] {
			means[index/quarterLength] += float64(sample[field]) / float64(quarterLength)
		}
		if means[2] > 1.1*means[1]+1 && means[3] > 1.1*means[2]+1 {
			descriptions = append(descriptions, fmt.Sprintf("%s: %.0f", field, means))
		}
	}
	return descriptions
}

func TestGrowingTableIsFound(t *testing.T) {
	type tables struct {
		bounded []int
		growing map[int]bool
	}
	state, samples := &tables{growing: map[int]bool{}}, []map[string]int(nil)
	for day := range 40 {
		state.bounded, state.growing[day] = make([]int, min(day, 15)), true
		samples = append(samples, countElements([]any{state, state}, "none"))
	}
	if actual, expected := listGrowingTables(samples), []string{"sim.tables.growing: [6 16 26 36]"}; !slices.Equal(actual, expected) {
		t.Errorf("the growing tables are %q; expected %q", actual, expected)
	}
}

// The nodes never restart. They run for two minutes of each day, with a new roster and a load, and are paused for the rest.
// Each week has an appointment.
func TestNoTableGrowsWithTime(t *testing.T) {
	if *soakDayCount == 0 {
		t.Skip("needs -soak-days")
	}
	const daySeconds, activeSeconds = 86_400, 120
	text := `
		peers = 10
		cipher_suite = "fast"
		network = {round_trip_ms = 50}
		`
	for day := range *soakDayCount {
		start := day * daySeconds
		text += fmt.Sprintf(`
			[[phase]]
			duration_s = 30
			[[phase]]
			duration_s = 50
			rate = 1
			payload_size = 100
			channel_share = 0.3
			channel_length = 2
			[[phase]]
			duration_s = %d
			[[fault]]
			kind = "stale_roster"
			at_s = %d
			duration_s = 1
			share = 0.1
			[[fault]]
			kind = "pause"
			at_s = %d
			duration_s = %d
			share = 1
			`, daySeconds-80, start+40, start+activeSeconds, daySeconds-activeSeconds)
		if day%7 == 6 {
			text += fmt.Sprintf("[[fault]]\nkind = 'directory_replacement'\nat_s = %d\n", start+60)
		}
	}
	plan := scenariotest.ParsePlan(t, text)
	cores, samples := make([]node.Core, plan.PeerCount), []map[string]int(nil)
	result := runPlan(t, plan, Options{
		WrapCore: func(core node.Core, config node.Config) node.Core {
			cores[config.Self] = core
			return core
		},
		AtBarrier: func(now time.Duration) {
			if len(samples) < *soakDayCount && now >= time.Duration(len(samples)*daySeconds+activeSeconds)*time.Second {
				// The simulator's own types stand for the disk and the network.
				samples = append(samples, countElements(cores, "treecast/internal/lab"))
			}
		},
	})
	assertPromisesHold(t, result.Report)
	for _, description := range listGrowingTables(samples) {
		// An epoch has room for about 2,300 terms, and a desk for outbox.MaxChannelCount channels, which these clients never close.
		if !strings.HasPrefix(description, "chain.Epoch.") && !strings.HasPrefix(description, "outbox.channelTable.channels:") {
			t.Errorf("the mean elements of all nodes grow with each quarter of the run in %s", description)
		}
	}
}
