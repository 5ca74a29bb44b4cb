package supervisor

import "testing"

func TestSelectPortRangeAvoidsTheEphemeralRange(t *testing.T) {
	for ephemeral, expected := range map[[2]int][2]int{
		{32768, 60999}: {16384, 32768},
		{49152, 65535}: {16384, 32768},
		{16384, 32767}: {8192, 16384},
		{10000, 65535}: {4992, 9984},
		{1024, 60999}:  {61056, 65536},
		{1024, 65535}:  {16384, 32768}, // no port is outside the range
	} {
		if firstPort, endPort := selectPortRange(ephemeral[0], ephemeral[1]); [2]int{firstPort, endPort} != expected {
			t.Errorf("ephemeral range %v: expected %v, actual [%d %d]", ephemeral, expected, firstPort, endPort)
		}
	}
}
