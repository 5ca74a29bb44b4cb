package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditedCommandLineHasNoKeyOrPassword(t *testing.T) {
	t.Parallel()
	for arguments, expected := range map[string]string{
		"shard move --key card:42 --key=card:43 --to 80": "shard move --key ... --key=... --to 80",
		"shard move --key card:42://a --key --to --to 1": "shard move --key ... --key ... --to 1",
		"import redis://user:password@cache1":            "import redis://...",
		"import --key-column pan limits.csv":             "import --key-column pan limits.csv",
	} {
		require.Equal(t, "leasekv "+expected, describeCommandLine(strings.Fields(arguments)))
	}
}
