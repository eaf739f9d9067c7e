package operator

import "testing"

func TestSetRefusesACopyCountThatTheFanoutCaps(t *testing.T) {
	err := newFixture(t).set("fanout=1,1,1,1,1,1,1,1,1,3", "merge_layer=8", "merge_window=10", "min_copy_count=5")
	checkError(t, err, "min_copy_count is 5; fanout 1,1,1,1,1,1,1,1,1,3 permits at most 3")
}
