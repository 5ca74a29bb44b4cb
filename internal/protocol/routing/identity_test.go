package routing

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestIdentityVerifier(t *testing.T) {
	const (
		withoutOrigin = "cluster_id:blue shard:0 term:4"
		upgraded      = withoutOrigin + " origin_id:" + zeroOrigin
		firstInit     = withoutOrigin + " origin_id:00000000000000aa"
		secondInit    = withoutOrigin + " origin_id:00000000000000bb"
		empty         = "cluster_id:blue shard:0 term:0 origin_id:" + zeroOrigin
	)
	restored := fmt.Sprintf("%s backup_source:%016x", secondInit, ComputeSourceID("blue", "00000000000000aa"))
	type step struct {
		info       string
		shard      int
		isAccepted bool
	}
	for name, steps := range map[string][]step{
		"rolling upgrade":   {{withoutOrigin, 0, true}, {upgraded, 0, true}, {withoutOrigin, 0, true}, {firstInit, 0, false}},
		"other cluster":     {{withoutOrigin, 0, true}, {"cluster_id:red shard:0 term:4", AnyShard, false}, {"cluster_enabled:1", 0, false}},
		"other shard":       {{withoutOrigin, AnyShard, true}, {withoutOrigin, 1, false}},
		"second init":       {{firstInit, 0, true}, {secondInit, 0, false}, {withoutOrigin, 0, false}},
		"restored copy":     {{firstInit, 0, true}, {restored, 0, false}, {firstInit, 0, true}},
		"foreign restore":   {{upgraded, 0, true}, {restored, 0, false}},
		"dial before init":  {{empty, AnyShard, true}, {empty, 0, false}, {firstInit, 0, true}, {empty, AnyShard, false}},
		"other server type": {{"cluster_enabled:1", AnyShard, true}, {"cluster_enabled:1", 3, true}, {firstInit, 0, false}},
	} {
		verifier := NewIdentityVerifier("")
		for index, step := range steps {
			identity, err := ParseIdentity(resp.Reply{Kind: resp.KindBulk, Bytes: []byte(strings.ReplaceAll(step.info, " ", "\r\n"))})
			require.NoError(t, err)
			if err := verifier.VerifyIdentity(identity, step.shard); (err == nil) != step.isAccepted {
				t.Errorf("%s, step %d: expected acceptance %t, actual error %v", name, index, step.isAccepted, err)
			}
		}
	}
}

func TestRestoreIsFollowedOnlyIfItHasReplacedTheMembers(t *testing.T) {
	newNode := func(origin, source string) Identity {
		return Identity{clusterID: "blue", origin: origin, backupSource: ComputeSourceID("blue", source)}
	}
	original, restored, foreign, silent := newNode("aa", ""), newNode("bb", "aa"), newNode("cc", "ff"), Identity{}
	for name, test := range map[string]struct {
		shards   [][]Identity
		expected bool
	}{
		"all members":         {[][]Identity{{restored, restored, restored}}, true},
		"old minority":        {[][]Identity{{restored, restored, original}}, true},
		"fewer shards":        {[][]Identity{{restored, restored, silent}, {silent, silent, silent}}, true},
		"restored minority":   {[][]Identity{{restored, silent, silent}}, false},
		"other shard remains": {[][]Identity{{restored, restored, restored}, {original, silent, silent}}, false},
		"foreign backup":      {[][]Identity{{foreign, foreign, foreign}}, false},
	} {
		verifier := NewIdentityVerifier("")
		require.NoError(t, verifier.VerifyIdentity(original, AnyShard))
		require.Equal(t, test.expected, verifier.FollowRestore(test.shards), name)
		require.Equal(t, test.expected, verifier.VerifyIdentity(restored, AnyShard) == nil, name)
		require.Equal(t, test.expected, verifier.VerifyIdentity(original, AnyShard) != nil, name)
	}

	verifier := NewIdentityVerifier("")
	require.NoError(t, verifier.VerifyIdentity(original, AnyShard))
	require.True(t, verifier.FollowRestore([][]Identity{{restored}}))
	require.True(t, verifier.FollowRestore([][]Identity{{newNode("dd", "aa")}}), "a second restore of one backup")
	require.False(t, verifier.FollowRestore([][]Identity{{restored}}), "the return of the first restore")
}

func TestSecondRestoreOfOneSourceIsFollowedOnlyInALaterEpoch(t *testing.T) {
	newNode := func(origin, source string, shard, epoch int) Identity {
		identity, err := ParseIdentity(resp.Reply{Kind: resp.KindBulk, Bytes: fmt.Appendf(nil, "cluster_id:blue\r\nshard:%d\r\norigin_id:%s\r\nbackup_source:%x\r\nterm:%d",
			shard, origin, ComputeSourceID("blue", source), epoch*epochSpan+len(origin))})
		require.NoError(t, err)
		return identity
	}
	for name, test := range map[string]struct {
		node     Identity
		expected bool
	}{
		"later restore":               {newNode("cc", "aa", 0, 8), true},
		"later, in an unused shard":   {newNode("cc", "aa", 1, 8), true},
		"same epoch, higher term":     {newNode("ccc", "aa", 0, 7), false},
		"earlier restore":             {newNode("cc", "aa", 0, 6), false},
		"earlier, in an unused shard": {newNode("cc", "aa", 1, 6), false},
		"foreign backup":              {newNode("cc", "ff", 0, 8), false},
	} {
		verifier := NewIdentityVerifier("")
		require.NoError(t, verifier.VerifyIdentity(newNode("bb", "aa", 0, 7), AnyShard))
		require.Equal(t, test.expected, verifier.FollowRestore([][]Identity{{test.node}}), name)
	}
}
