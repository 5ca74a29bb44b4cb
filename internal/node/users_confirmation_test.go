package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestUsersAreCurrentOnlyWithAnIntactMajorityWithoutLaterUsers(t *testing.T) {
	layout := topology.Layout{Nodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, IsLearner: true}}}
	newStatement := func(index uint64, usersHash raft.HistoryID, isIntact bool) usersStatement {
		return usersStatement{7, configuration.Revision{Epoch: 1, Index: index}, usersHash, isIntact}
	}
	own, foreign := newStatement(5, 50, true), newStatement(9, 90, true)
	foreign.incarnation++
	type statements = map[raft.NodeID]usersStatement
	for name, testCase := range map[string]struct {
		statements statements
		expected   bool
	}{
		"alone":                      {statements{1: own}, false},
		"equal peer":                 {statements{1: own, 2: own}, true},
		"earlier users":              {statements{1: own, 2: newStatement(4, 40, true)}, true},
		"later revision, same users": {statements{1: own, 2: newStatement(6, 50, true)}, true},
		"later users on any peer":    {statements{1: own, 2: own, 4: newStatement(6, 60, false)}, false},
		"restored peer":              {statements{1: own, 2: newStatement(5, 50, false)}, false},
		"restored node":              {statements{1: newStatement(5, 50, false), 2: own}, false},
		"restored node, two peers":   {statements{1: newStatement(5, 50, false), 2: own, 3: own}, true},
		"learner and removed node":   {statements{1: own, 4: own, 5: own}, false},
		"peer without a document":    {statements{1: own, 2: {incarnation: 7, isIntact: true}}, false},
		"node without a document":    {statements{1: {incarnation: 7}, 2: newStatement(5, 0, true), 3: newStatement(5, 0, true)}, false},
		"only a foreign peer":        {statements{1: own, 2: foreign}, false},
		"also a foreign peer":        {statements{1: own, 2: own, 3: foreign}, true},
	} {
		require.Equal(t, testCase.expected, areUsersCurrent(testCase.statements[1], testCase.statements, layout), name)
	}
	actual, err := decodeUsersStatement(appendUsersStatement(nil, own))
	require.NoError(t, err)
	require.Equal(t, own, actual)
}
