package leak

import (
	"fmt"
	"reflect"

	"treecast/internal/format/clock"
)

const (
	// maxEnumerationValue is the largest value of a byte that counts as a kind of its own.
	maxEnumerationValue = 31
	// prefixSize is the number of bytes that stand for a byte string.
	prefixSize = 4
)

// period is a span of network time, such as the hour of a message.
type period interface{ Start() clock.Network }

var (
	networkTimeType = reflect.TypeFor[clock.Network]()
	periodType      = reflect.TypeFor[period]()
)

// kind is a path into the observed structs, such as received.packet.Cell.Layer=1.
type kind struct {
	name     string
	children map[int]*kind
	// series is indexed by peer, and empty unless a tap has recorded this kind.
	series []series
}

// getChild returns the child with this key, which it creates with the name that getSuffix completes.
func (parent *kind) getChild(key int, getSuffix func() string) *kind {
	child := parent.children[key]
	if child == nil {
		if parent.children == nil {
			parent.children = map[int]*kind{}
		}
		child = &kind{name: parent.name + getSuffix()}
		parent.children[key] = child
	}
	return child
}

// collect adds parent and its descendants to kinds.
func (parent *kind) collect(kinds map[string]*kind) {
	kinds[parent.name] = parent
	for _, child := range parent.children {
		child.collect(kinds)
	}
}

// flattener turns any value into numbers. It uses reflection, so that a field that is added
// to a packet, a frame or a message is searched without a change here.
type flattener struct {
	now clock.Network
	// phase is the time since the start of the round, in seconds.
	phase float64
	emit  func(path *kind, value float64)
}

// flatten emits a time as its age in seconds, a list as its length and its elements, and a
// struct as the phase at which it was seen and its exported fields.
func (f flattener) flatten(path *kind, value reflect.Value) {
	switch {
	case value.Kind() == reflect.Pointer:
		if !value.IsNil() {
			f.flatten(path, value.Elem())
		}
	case value.Type() == networkTimeType:
		f.emitAge(path, clock.Network(value.Int()))
	case value.Type().Implements(periodType):
		span, _ := reflect.TypeAssert[period](value)
		f.emitAge(path, span.Start())
	case value.Kind() == reflect.Struct:
		f.flattenStruct(path, value)
	case value.Kind() == reflect.Slice || value.Kind() == reflect.Array:
		f.flattenList(path, value)
	case value.Kind() == reflect.Uint8 && value.Uint() <= maxEnumerationValue:
		f.emit(path, float64(value.Uint()))
		f.emit(path.getChild(int(value.Uint()), func() string { return fmt.Sprintf("=%d", value.Uint()) }), 1)
	case value.CanUint():
		f.emit(path, float64(value.Uint()))
	case value.CanInt():
		f.emit(path, float64(value.Int()))
	case value.CanFloat():
		f.emit(path, value.Float())
	case value.Kind() == reflect.Bool && value.Bool():
		f.emit(path, 1)
	}
}

func (f flattener) emitAge(path *kind, t clock.Network) {
	if t != 0 {
		f.emit(path.getChild(0, func() string { return " (age in s)" }), f.now.Sub(t).Seconds())
	}
}

func (f flattener) flattenStruct(path *kind, value reflect.Value) {
	f.emit(path, f.phase)
	for index := range value.NumField() {
		if field := value.Field(index); field.CanInterface() {
			f.flatten(path.getChild(index, func() string { return "." + value.Type().Field(index).Name }), field)
		}
	}
}

func (f flattener) flattenList(path *kind, value reflect.Value) {
	if value.Len() == 0 {
		return
	}
	f.emit(path, float64(value.Len()))
	element := path.getChild(0, func() string { return "[]" })
	if value.Type().Elem().Kind() == reflect.Uint8 {
		prefix := uint64(0)
		for index := range min(value.Len(), prefixSize) {
			prefix = prefix<<8 | value.Index(index).Uint()
		}
		f.emit(element, float64(prefix))
		return
	}
	for index := range value.Len() {
		f.flatten(element, value.Index(index))
	}
}
