package sim

import (
	"os"
	"reflect"
	"strconv"
	"strings"
	"time"

	"treecast/internal/core/node"
)

func envInt(name string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return d
}

var (
	maxPrefetchDepth = envInt("PD", 3)
	maxPrefetchSize  = uintptr(envInt("PS", 1024))
	maxSliceSize     = uintptr(envInt("PL", 256))
)

const cacheLineSize = 64

type memoryRange struct{ start, end uintptr }

type workingSet struct {
	ranges    []memoryRange
	refreshAt time.Duration
}

func (set *workingSet) addRange(start, size uintptr) {
	set.ranges = append(set.ranges, memoryRange{start &^ (cacheLineSize - 1), start + min(size, maxPrefetchSize)})
}

func (set *workingSet) has(start uintptr) bool {
	for _, r := range set.ranges {
		if r.start <= start && start < r.end {
			return true
		}
	}
	return false
}

var coreType = reflect.TypeFor[node.Core]()

func (set *workingSet) addValue(value reflect.Value, depth int) {
	switch value.Kind() {
	case reflect.Interface:
		set.addValue(value.Elem(), depth)
	case reflect.Pointer:
		if value.IsNil() || depth > maxPrefetchDepth || set.has(value.Pointer()) {
			return
		}
		target := value.Elem()
		path := target.Type().PkgPath()
		set.addRange(value.Pointer(), target.Type().Size())
		if strings.HasPrefix(path, "treecast/internal/core/") {
			set.addValue(target, depth+1)
		} else if target.Kind() == reflect.Struct {
			for index := range target.NumField() {
				if target.Field(index).Type() == coreType {
					set.addValue(target.Field(index), depth)
				}
			}
		}
	case reflect.Struct:
		for index := range value.NumField() {
			set.addValue(value.Field(index), depth)
		}
	case reflect.Slice:
		if value.Cap() == 0 || depth > maxPrefetchDepth {
			return
		}
		set.addRange(value.Pointer(), min(uintptr(max(value.Len(), 1))*value.Type().Elem().Size(), maxSliceSize))
		if kind := value.Type().Elem().Kind(); value.Len() <= 64 && depth < maxPrefetchDepth && kind == reflect.Pointer {
			for index := range value.Len() {
				set.addValue(value.Index(index), depth)
			}
		}
	}
}

func (peer *peer) prefetch() {
	set := &peer.timing.workingSet
	if maxPrefetchDepth < 0 {
		return
	}
	prefetchRanges(set.ranges)
	if peer.now >= set.refreshAt {
		set.refreshAt, set.ranges = peer.now+2*time.Second, set.ranges[:0]
		set.addRange(reflect.ValueOf(peer).Pointer(), reflect.TypeOf(peer).Elem().Size())
		set.addValue(reflect.ValueOf(&peer.links).Elem(), 0)
		set.addValue(reflect.ValueOf(peer.core), 0)
		if peer.index == 500 && os.Getenv("PV") != "" {
			n := uintptr(0)
			for _, r := range set.ranges {
				n += r.end - r.start
			}
			println("ranges", len(set.ranges), n)
		}
	}
}
