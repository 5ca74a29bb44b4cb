package topology

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// locateValueError adds the line of the invalid key to the error. The TOML decoder reports no
// positions for values that it accepts, so this parses the document again.
func locateValueError(data []byte, invalid *valueError) error {
	offsets := findKeyOffsets(data)
	countLines := func(offset int) int { return 1 + bytes.Count(data[:offset], []byte("\n")) }
	if offset, found := offsets[invalid.key]; found {
		return fmt.Errorf("line %d: %w", countLines(offset), invalid)
	}
	table := invalid.key[:max(0, strings.LastIndexByte(invalid.key, '.'))]
	if table == "timing" { // Every timing key has a default, which can conflict with another key.
		return fmt.Errorf("line %d: %w", countLines(offsets[table]), invalid)
	}
	if offset, found := offsets[table]; found {
		return fmt.Errorf("line %d: required key %s is missing", countLines(offset), invalid.key)
	}
	return fmt.Errorf("required key %s is missing", invalid.key)
}

// keyOffsets maps key paths, such as shard[2].nodes[0].machine, to byte offsets.
type keyOffsets map[string]int

func findKeyOffsets(data []byte) keyOffsets {
	offsets := keyOffsets{}
	arrayLengths := map[string]int{}
	table := ""
	var parser unstable.Parser
	for parser.Reset(data); parser.NextExpression(); {
		expression := parser.Expression()
		if expression.Kind == unstable.KeyValue {
			offsets.addKeyValue(table, expression)
			continue
		}
		table = ""
		for keys := expression.Key(); keys.Next(); {
			table = joinKey(table, keys.Node())
			if keys.IsLast() && expression.Kind == unstable.ArrayTable {
				arrayLengths[table]++
			}
			if length := arrayLengths[table]; length > 0 {
				table = fmt.Sprintf("%s[%d]", table, length-1)
			}
			offsets[table] = int(keys.Node().Raw.Offset)
		}
	}
	return offsets
}

func (o keyOffsets) addKeyValue(path string, keyValue *unstable.Node) {
	for keys := keyValue.Key(); keys.Next(); {
		path = joinKey(path, keys.Node())
		o[path] = int(keys.Node().Raw.Offset)
	}
	o.addChildren(path, keyValue.Value())
}

func (o keyOffsets) addChildren(path string, value *unstable.Node) {
	children := value.Children()
	for index := 0; children.Next(); index++ {
		child := children.Node()
		if child.Kind == unstable.KeyValue {
			o.addKeyValue(path, child)
			continue
		}
		elementPath := fmt.Sprintf("%s[%d]", path, index)
		o[elementPath] = int(child.Raw.Offset)
		o.addChildren(elementPath, child)
	}
}

// joinKey converts the key to lower case, because the decoder matches keys in any case.
func joinKey(path string, key *unstable.Node) string {
	return strings.TrimPrefix(path+"."+strings.ToLower(string(key.Data)), ".")
}
