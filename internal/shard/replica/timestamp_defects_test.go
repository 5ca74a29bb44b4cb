//go:build defects

package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

func TestEveryDefectIsDetectedInTheWallTimeLimit(t *testing.T) {
	defer func() { defect.Cut = "" }()
	defect.Cut = defect.WallTimeUnlimited
	require.Greater(t, measureSequencedTimestampError(t), time.Second)
}
