package counter_test

import (
	"regexp"
	"testing"

	"treecast/internal/core/counter"
)

func TestEveryEventHasAUniqueMetricNameAndHelp(t *testing.T) {
	isUsed, namePattern := map[string]bool{}, regexp.MustCompile(`^[a-z]+(_[a-z]+)*$`)
	for event := range counter.EventCount {
		name, help := event.Describe()
		if isUsed[name] || !namePattern.MatchString(name) || help == "" {
			t.Errorf("event %d has name %q and help %q", event, name, help)
		}
		isUsed[name] = true
	}
}
