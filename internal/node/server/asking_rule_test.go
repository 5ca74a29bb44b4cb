package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRuleForXreadAllowsAsking(t *testing.T) {
	require.Equal(t, commandsByName["xread"].permission, commandsByName["asking"].permission)
}
