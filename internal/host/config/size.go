package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// sizeUnits is in the order in which formatSize prefers the units.
var sizeUnits = []struct {
	name      string
	byteCount int64
}{
	{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10},
	{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"kB", 1e3},
}

// ParseSize converts text such as "4GiB" or "500 mb" to a byte count.
func ParseSize(text string) (int64, error) {
	number, multiplier := strings.ToLower(strings.TrimSpace(text)), int64(1)
	for _, unit := range sizeUnits {
		if prefix, hasUnit := strings.CutSuffix(number, strings.ToLower(unit.name)); hasUnit {
			number, multiplier = strings.TrimSpace(prefix), unit.byteCount
			break
		}
	}
	count, err := strconv.ParseUint(number, 10, 63)
	if err != nil {
		return 0, err
	}
	if int64(count) > math.MaxInt64/multiplier {
		return 0, fmt.Errorf("size %q overflows 63 bits", text)
	}
	return int64(count) * multiplier, nil
}

func formatSize(byteCount int64) string {
	for _, unit := range sizeUnits {
		if byteCount%unit.byteCount == 0 {
			return fmt.Sprintf("%d%s", byteCount/unit.byteCount, unit.name)
		}
	}
	return strconv.FormatInt(byteCount, 10)
}
