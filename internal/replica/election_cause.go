package replica

import "github.com/bellhaven-pay/leasekv/internal/raft"

// GetElectionCause returns the cause of the campaign that Options.OnEvent is reporting.
func (r *Replica) GetElectionCause() raft.ElectionCause { return r.core.GetElectionCause() }
