package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientLeaseNeedsAnotherMachine(t *testing.T) {
	for _, test := range []struct {
		fields, address string
		expected        bool
	}{
		{"machine:m2\r\nboot_id:other", "db2:7000", true},
		{"machine:m1\r\nboot_id:own", "db1:7000", false},
		{"machine:m2\r\nboot_id:own", "container2:7000", false},
		{"", "db2:7000", false},
		{"machine:m2\r\nboot_id:own", "127.0.0.1:7000", true},
		{"machine:m1\r\nboot_id:own", "127.0.0.1:7000", false},
	} {
		b := backend{options: Options{MachineName: "m1"}, bootID: "own"}
		require.Equal(t, test.expected, b.mayUseLease(nodeInfo("\nread_mode:client-lease\r\n"+test.fields), test.address), "%+v", test)
		require.True(t, b.mayUseLease(nodeInfo("\nread_mode:lease\r\n"+test.fields), test.address), "%+v", test)
	}
}
