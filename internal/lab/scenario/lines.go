package scenario

import (
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// keyLines maps a key path such as "phase[2].rate" to its line number. List
// entries are numbered from 1.
type keyLines map[string]int

// findKeyLines indexes a document that has already been decoded without error.
func findKeyLines(document []byte) keyLines {
	lines := keyLines{}
	entryCounts := map[string]int{}
	var parser unstable.Parser
	parser.Reset(document)
	prefix := ""
	for parser.NextExpression() {
		expression := parser.Expression()
		var parts []string
		line := 0
		for key := expression.Key(); key.Next(); {
			parts = append(parts, strings.ToLower(string(key.Node().Data)))
			line = parser.Shape(key.Node().Raw).Start.Line
		}
		path := strings.Join(parts, ".")
		if expression.Kind == unstable.KeyValue {
			lines[prefix+path] = line
			continue
		}
		if expression.Kind == unstable.ArrayTable {
			entryCounts[path]++
			path = fmt.Sprintf("%s[%d]", path, entryCounts[path])
		}
		lines[path], prefix = line, path+"."
	}
	return lines
}

// formatError prefixes problem with the line of key or, if the document does not
// have that key, of the nearest enclosing table.
func (lines keyLines) formatError(key, problem string) error {
	for path := key; path != ""; path = path[:max(0, strings.LastIndexAny(path, ".["))] {
		if line, exists := lines[path]; exists {
			return fmt.Errorf("line %d: %s %s", line, key, problem)
		}
	}
	return fmt.Errorf("%s %s", key, problem)
}
