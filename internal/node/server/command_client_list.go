package server

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// clientRegistry describes the connections of all event loops of the process.
var clientRegistry = struct {
	sync.Mutex
	clients map[*connection]clientDescription
}{clients: map[*connection]clientDescription{}}

type clientDescription struct {
	id            uint64
	address, name string
	version       resp.Version
}

func (c *connection) describeClient() clientDescription {
	return clientDescription{id: c.id, address: fmt.Sprint(c.socket.GetRemoteAddress()), name: c.name, version: c.version}
}

func (d clientDescription) appendLine(text []byte) []byte {
	return fmt.Appendf(text, "id=%d addr=%s name=%s db=0 resp=%d\n", d.id, d.address, d.name, d.version)
}

// setClient sets the name and the protocol version of the connection.
func (c *connection) setClient(name string, version resp.Version) {
	c.name, c.version = name, version
	description := c.describeClient()
	clientRegistry.Lock()
	defer clientRegistry.Unlock()
	clientRegistry.clients[c] = description
}

func (c *connection) unregisterClient() {
	clientRegistry.Lock()
	defer clientRegistry.Unlock()
	delete(clientRegistry.clients, c)
}

// answerClientList answers CLIENT LIST [TYPE type | ID id [id ...]].
func answerClientList(_ *connection, output []byte, arguments [][]byte) ([]byte, error) {
	isListed, err := parseClientFilter(arguments[2:])
	if err != nil {
		return nil, err
	}
	clientRegistry.Lock()
	clients := slices.Collect(maps.Values(clientRegistry.clients))
	clientRegistry.Unlock()
	slices.SortFunc(clients, func(left, right clientDescription) int { return int(left.id) - int(right.id) })
	var text []byte
	for _, client := range clients {
		if isListed(client.id) {
			text = client.appendLine(text)
		}
	}
	return resp.AppendBulk(output, text), nil
}

func parseClientFilter(options [][]byte) (isListed func(id uint64) bool, err error) {
	if len(options) == 0 || len(options) == 2 && isKeyword(options[0], "type") {
		isNormal := len(options) == 0 || isKeyword(options[1], "normal")
		return func(uint64) bool { return isNormal }, nil
	}
	if len(options) == 1 || !isKeyword(options[0], "id") {
		return nil, errSyntax
	}
	ids := map[uint64]bool{}
	for _, option := range options[1:] {
		id, isValid := resp.ParseInteger(option)
		if !isValid {
			return nil, errors.New("invalid client ID")
		}
		ids[uint64(id)] = true
	}
	return func(id uint64) bool { return ids[id] }, nil
}
