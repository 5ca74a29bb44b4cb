package server

import (
	"net/netip"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// relayState describes an authenticated connection whose TLS session ends in an earlier process of the gateway.
type relayState struct {
	login                       login
	localAddress, remoteAddress netip.AddrPort
}

func (c *connection) describeRelay() *relayState {
	if c.server.admission == nil {
		return nil
	}
	return &relayState{c.login, c.socket.GetLocalAddress(), c.socket.GetRemoteAddress()}
}

// acceptsRelay requires that both processes are secured or neither is, and that the login is still valid.
func (s *Server) acceptsRelay(relay *relayState) bool {
	if s.admission == nil {
		return relay == nil
	}
	return relay != nil && s.users.FindRole(relay.login.user, relay.login.secretHash) != roleConnect
}

func (c *connection) adoptRelay(relay *relayState) {
	if relay != nil {
		c.socket.MarkRelayed(relay.localAddress, relay.remoteAddress)
		c.finishLogin(relay.login, c.findRole(relay.login))
	}
}

func appendRelayState(buffer []byte, relay *relayState) []byte {
	buffer = append(wire.AppendBytes(buffer, relay.login.user), relay.login.secretHash[:]...)
	return wire.AppendBytes(wire.AppendBytes(buffer, relay.localAddress.AppendTo(nil)), relay.remoteAddress.AppendTo(nil))
}

func readRelayState(reader *wire.Reader) *relayState {
	relay := &relayState{login: login{user: string(reader.ReadBytes())}}
	copy(relay.login.secretHash[:], reader.ReadFixed(len(relay.login.secretHash)))
	for _, address := range []*netip.AddrPort{&relay.localAddress, &relay.remoteAddress} {
		if err := address.UnmarshalText(reader.ReadBytes()); err != nil {
			reader.Fail("address of a relayed connection: %v", err)
		}
	}
	return relay
}
