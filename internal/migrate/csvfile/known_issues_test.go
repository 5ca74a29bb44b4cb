package csvfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The correct result is four keys, or an error.
func TestKnownIssueDittoMarksMergeRowsWithTextValues(t *testing.T) {
	fields, err := parseContent(t, "key,value,note\na,gold,\"\nb,silver,x\nc,gold,\"\nd,bronze,y\n", Options{HasVerbatimValues: true})
	require.NoError(t, err, "if the bug is fixed, remove it from docs/known-issues.md")
	require.Equal(t, []string{"a", "gold", "d", "bronze"}, fields)
}
