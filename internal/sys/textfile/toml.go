package textfile

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// DecodeTOML decodes data into target. It refuses unknown keys, and keys of one table that differ
// only in case: the decoder would assign both to one field, and the last would silently prevail.
func DecodeTOML(data []byte, target any) error {
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(target); err != nil {
		return err
	}
	var document any
	if err := toml.Unmarshal(data, &document); err != nil {
		return err
	}
	return checkDistinctKeys(document)
}

func checkDistinctKeys(value any) error {
	children, _ := value.([]any)
	table, _ := value.(map[string]any)
	spellings := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if other, found := spellings[strings.ToLower(key)]; found {
			return fmt.Errorf("keys %q and %q name the same setting: remove one", other, key)
		}
		spellings[strings.ToLower(key)] = key
		children = append(children, table[key])
	}
	for _, child := range children {
		if err := checkDistinctKeys(child); err != nil {
			return err
		}
	}
	return nil
}
