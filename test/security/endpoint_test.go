package security_test

import (
	"crypto/tls"
	"errors"
	"io"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestEndpointRequiresTLSAndAppliesRoles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	machine, _ := c.Topology.FindMachine(c.WaitForLeader(0).Machine)
	plain := &session{t: t, socket: dialTCP(t, machine.GetEndpointAddress())}
	plain.expectReplies("GET b", "ERR this port requires TLS")

	s := &session{t: t, socket: tls.Client(dialTCP(t, machine.GetEndpointAddress()), c.readCredentials("admin").TLS)}
	const fastGet = "*2\r\n$3\r\nGET\r\n$1\r\nb"
	s.expectReplies(fastGet+"\r\nCLUSTER SLOTS", "NOAUTH", "NOAUTH")
	s.expectReplies("AUTH writer "+c.readCredentials("writer").Secret+"\r\nSET b 1", "OK", "OK")
	s.expectReplies("AUTH reader "+c.readCredentials("reader").Secret+"\r\nSET b 2\r\n"+fastGet, "OK", "NOPERM", "1")
	c.changeFiles("user", "remove", "reader")
	testcluster.WaitUntil(t, func() error {
		_, _ = io.WriteString(s.socket, fastGet+"\r\n")
		if _, err := s.reader.ReadReplies(s.socket); err == nil {
			return errors.New("expected the connection of a removed user to close")
		}
		return nil
	})
}
