package upgrade

import (
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// requireFeedOfUpgrade expects the start, and one record for each new request ID of requireUpgraded, however often that has run.
func (p *paymentChecker) requireFeedOfUpgrade() {
	var commands []string
	for batch, err := range p.store.FollowFeed(testcluster.NewContext(p.t), nil) {
		if require.NoError(p.t, err); batch.Shard != 0 {
			continue
		}
		for _, entry := range batch.Entries {
			record, err := entry.DecodeRecord()
			require.NoError(p.t, err)
			if record.RequestID != "" || commands == nil {
				commands = append(commands, record.Command)
			}
		}
		if !batch.CompleteTime.IsZero() {
			break
		}
	}
	require.Equal(p.t, []string{"start", "authorize", "authorize", "capture", "void", "setlimit", "set", "debit", "debit", "void", "void"}, commands)
}
