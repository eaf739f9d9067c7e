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
		if expression.Kind == unstable.KeyValue {
			lines.addNode(&parser, prefix, expression)
			continue
		}
		path, line := readKey(&parser, expression)
		if expression.Kind == unstable.ArrayTable {
			entryCounts[path]++
			path = fmt.Sprintf("%s[%d]", path, entryCounts[path])
		}
		lines[path], prefix = line, path+"."
	}
	return lines
}

func readKey(parser *unstable.Parser, expression *unstable.Node) (path string, line int) {
	var parts []string
	for key := expression.Key(); key.Next(); {
		parts = append(parts, strings.ToLower(string(key.Node().Data)))
		line = parser.Shape(key.Node().Raw).Start.Line
	}
	return strings.Join(parts, "."), line
}

// addNode indexes the keys in and below node, whose paths begin with prefix.
func (lines keyLines) addNode(parser *unstable.Parser, prefix string, node *unstable.Node) {
	switch node.Kind {
	case unstable.KeyValue:
		path, line := readKey(parser, node)
		lines[prefix+path] = line
		lines.addNode(parser, prefix+path, node.Value())
	case unstable.InlineTable:
		for children := node.Children(); children.Next(); {
			lines.addNode(parser, prefix+".", children.Node())
		}
	case unstable.Array:
		for children, number := node.Children(), 1; children.Next(); number++ {
			lines.addNode(parser, fmt.Sprintf("%s[%d]", prefix, number), children.Node())
		}
	default:
	}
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
