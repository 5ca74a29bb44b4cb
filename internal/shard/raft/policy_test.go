package raft_test

import (
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/shard/leadership"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestMain(m *testing.M) {
	raft.NewHandoverPolicy = func(core *raft.Core, config raft.Config) raft.HandoverPolicy {
		return leadership.NewPolicy(core, leadership.Options{ID: config.ID, Timing: config.Timing, OnEvent: config.OnEvent})
	}
	m.Run()
}
