package affinity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseList(t *testing.T) {
	if actual, err := ParseList("0-2,8"); err != nil || actual.Count() != 4 || !actual.IsSet(2) || !actual.IsSet(8) {
		t.Errorf("expected CPUs 0, 1, 2 and 8, actual %v and %v", actual, err)
	}
	for _, list := range []string{"", "3-1", "-1", "0--1", "1,", "1024", "a"} {
		if _, err := ParseList(list); err == nil {
			t.Errorf("%q: expected an error", list)
		}
	}
}

func FuzzParseList(f *testing.F) {
	f.Add("0-7,9")
	f.Fuzz(func(t *testing.T, list string) {
		if actual, err := ParseList(list); err == nil && actual.Count() == 0 {
			t.Errorf("%q: expected an error or a CPU", list)
		}
	})
}

func TestSplitByRole(t *testing.T) {
	for _, lists := range [][3]string{{"8-31", "8-22", "23-31"}, {"1,5,9", "1,5", "9"}, {"3", "3", "3"}} {
		cpus, _ := ParseList(lists[0])
		expectedLeader, _ := ParseList(lists[1])
		expectedFollower, _ := ParseList(lists[2])
		if actualLeader, actualFollower := SplitByRole(*cpus); actualLeader != *expectedLeader || actualFollower != *expectedFollower {
			t.Errorf("CPUs %s: expected %s and %s, actual %x and %x", lists[0], lists[1], lists[2], actualLeader[0], actualFollower[0])
		}
	}
}

func TestOnlineCPUsIncludeTheAllowedOnes(t *testing.T) {
	allowed, err := GetAllowed()
	require.NoError(t, err)
	online, err := GetOnline()
	require.NoError(t, err)
	for cpu := range maxCPUCount {
		require.False(t, allowed.IsSet(cpu) && !online.IsSet(cpu), "CPU %d is allowed but not online", cpu)
	}
}
