package textfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysThatDifferOnlyInCaseAreRefused(t *testing.T) {
	type table struct {
		ID int `toml:"id"`
	}
	var target struct {
		ReadMode string  `toml:"read_mode"`
		Timing   table   `toml:"timing"`
		Nodes    []table `toml:"node"`
	}
	for _, document := range []string{
		"READ_MODE = 'quorum'\nread_mode = 'lease'",
		"[timing]\nid = 1\n[Timing]\nid = 2",
		"[[node]]\nid = 1\nID = 2",
		"timing = {id = 1, Id = 2}",
	} {
		require.ErrorContains(t, DecodeTOML([]byte(document), &target), "name the same setting", document)
	}
	require.NoError(t, DecodeTOML([]byte("READ_MODE = 'quorum'\n[[node]]\nid = 1\n[[node]]\nID = 2"), &target))
	require.Equal(t, "quorum", target.ReadMode)
}
