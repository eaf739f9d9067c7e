package cli

import (
	"fmt"
	"strings"
	"testing"

	"treecast/internal/admin/operator"
)

func TestCountsStartWithFailuresAndAreBounded(t *testing.T) {
	groups := map[string]relayCounts{}
	for index := range 100 {
		countRelay(groups, fmt.Sprint("a", index/2), operator.RelayOnline)
	}
	countRelay(groups, "z", operator.RelayOffline)
	var output strings.Builder
	writeCounts(&output, "domain", groups)
	rows := strings.Split(strings.TrimSpace(output.String()), "\n")
	if len(rows) != maxCountRowCount+2 || rows[1] != "z\t1\t0\t1\t0\t0" || rows[len(rows)-1] != "(41 more)\t82\t82\t0\t0\t0" {
		t.Errorf("the rows are %q; expected the failed domain first, and a sum of the omitted ones", rows)
	}
}
