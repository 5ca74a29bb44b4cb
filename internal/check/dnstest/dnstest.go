// Package dnstest provides a resolver whose answers a test controls.
package dnstest

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"time"
)

// NewResolver returns a resolver that sends no packet. lookup takes the first label of a name, and returns its IPv4
// addresses. It may block, because the timeouts of resolv.conf have no effect.
func NewResolver(lookup func(label string) []string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return &connection{lookup: lookup}, nil }}
}

// connection answers one DNS query in the framing of TCP.
type connection struct {
	net.Conn
	lookup   func(label string) []string
	response bytes.Buffer
}

func (c *connection) Read(buffer []byte) (int, error) { return c.response.Read(buffer) }
func (*connection) SetDeadline(time.Time) error       { return nil }
func (*connection) Close() error                      { return nil }

func (c *connection) Write(query []byte) (int, error) {
	id, name := query[2:4], query[14:]
	question := name[:bytes.IndexByte(name, 0)+5]
	var addresses []string
	if isTypeA := bytes.HasSuffix(question, []byte{0, 1, 0, 1}); isTypeA {
		addresses = c.lookup(string(name[1 : 1+name[0]]))
	}
	message := append([]byte{id[0], id[1], 0x85, 0x80, 0, 1, 0, byte(len(addresses)), 0, 0, 0, 0}, question...)
	for _, address := range addresses {
		message = append(append(message, 0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4), net.ParseIP(address).To4()...)
	}
	c.response.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(message))), message...))
	return len(query), nil
}
