// Package recent provides a map that forgets its oldest entries.
package recent

// Map holds at least the last Capacity entries that were set, and at most twice as
// many. It allocates nothing while it is empty.
type Map[Key comparable, Value any] struct {
	Capacity     int
	newer, older map[Key]Value
}

// Get returns the value that was last set for key.
func (m *Map[Key, Value]) Get(key Key) (Value, bool) {
	value, exists := m.newer[key]
	if !exists {
		value, exists = m.older[key]
	}
	return value, exists
}

// Set adds or replaces an entry.
func (m *Map[Key, Value]) Set(key Key, value Value) {
	if m.newer == nil || len(m.newer) >= m.Capacity {
		m.older, m.newer = m.newer, map[Key]Value{}
	}
	m.newer[key] = value
}
