package sharedlog

import (
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

// SetLeaderCPUs gives the machine's nodes the result of Client.GetLeaderCPUs. It is safe on any goroutine.
func (s *Server) SetLeaderCPUs(cpus unix.CPUSet) {
	s.loop.Post(func() {
		s.leaderCPUs = affinity.FormatList(cpus)
		for conn := range s.conns {
			s.sendLeaderCPUs(conn)
		}
	})
}

func (s *Server) sendLeaderCPUs(conn *servicelink.Conn) {
	if s.leaderCPUs != "" {
		// A failure ends only that connection.
		_ = conn.SendMessage(servicelink.Message{Kind: kindLeaderCPUs, Payload: []byte(s.leaderCPUs)})
	}
}

// GetLeaderCPUs returns the CPUs that the gateways of this host leave to leaders, or nil.
func (c *Client) GetLeaderCPUs() *unix.CPUSet { return c.leaderCPUs.Load() }

func (c *Client) receiveLeaderCPUs(message servicelink.Message) error {
	cpus, err := affinity.ParseList(string(message.Payload))
	c.leaderCPUs.Store(cpus)
	return err
}
