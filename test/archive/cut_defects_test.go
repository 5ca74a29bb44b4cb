//go:build defects

package archive_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

func TestEveryDefectIsDetectedInCuts(t *testing.T) {
	l := startChainLoad(t, testcluster.Options{ShardCount: 3, ReplicaCount: 1})
	defer func() { defect.Cut = "" }()
	for _, defect.Cut = range []defect.CutDefect{defect.CutOmitsReplay, defect.CutIgnoresMoves, defect.CutIncludesLaterRecords} {
		var violation error
		for exportCount := 0; violation == nil; exportCount++ {
			require.Less(t, exportCount, 20, "no export shows that %s", defect.Cut)
			violation = l.checkExportAcrossMove()
		}
		t.Log(defect.Cut, ": ", violation)
	}
	defect.Cut = ""
	require.NoError(t, l.checkExportAcrossMove())
}
