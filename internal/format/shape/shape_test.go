package shape_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"treecast/internal/format/shape"
	"treecast/internal/testutil/propertytest"
)

func FuzzParseFanout(f *testing.F) {
	for _, text := range []string{"2,1,1,2", " 3 , 1 ", "255,255,255,255", "0", "", "1,"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		fanout, err := shape.ParseFanout(text)
		if err != nil {
			return
		}
		if reparsed, err := shape.ParseFanout(fanout.String()); err != nil || !slices.Equal(reparsed, fanout) || fanout.RelayCount() < len(fanout) {
			t.Errorf("%q gave %v with %d relays, which parses as %v, %v", text, fanout, fanout.RelayCount(), reparsed, err)
		}
	})
}

func TestParseFanoutNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                             "not an integer",
		"2;1":                          "not an integer",
		"2,0":                          "1 to 255",
		"256":                          "1 to 255",
		strings.Repeat("1,", 16) + "1": "17 layers",
		"255,255,255,255":              "relays",
	} {
		if _, err := shape.ParseFanout(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave %v; expected an error with %q", text, err, expected)
		}
	}
}

func TestCountsAgreeWithLayerWidths(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		fanout := shape.Fanout(rapid.SliceOfN(rapid.IntRange(1, 4), 1, 8).Draw(t, "fanout"))
		relaysBelow := 0
		for layer := fanout.LayerCount(); layer >= 0; layer-- {
			if actual := fanout.Width(layer) * fanout.DescendantCount(layer); actual != relaysBelow {
				t.Fatalf("layer %d has %d descendants; expected %d", layer, actual, relaysBelow)
			}
			relaysBelow += fanout.Width(layer)
		}
		if fanout.RelayCount() != relaysBelow-1 || fanout.ChildCount(fanout.LayerCount()) != 0 {
			t.Fatalf("%d relays; expected %d, and leaves without children", fanout.RelayCount(), relaysBelow-1)
		}
	})
}

func TestPathProbability(t *testing.T) {
	for _, test := range []struct {
		fanout   shape.Fanout
		expected float64
	}{
		{shape.Fanout{1, 1, 1}, 0.125},
		{shape.Fanout{2, 1}, 1 - 0.75*0.75},
		{shape.Fanout{1, 2}, 0.5 * 0.75},
	} {
		if actual := test.fanout.PathProbability(0.5); math.Abs(actual-test.expected) > 1e-12 {
			t.Errorf("%s gave %v; expected %v", test.fanout, actual, test.expected)
		}
	}
}
