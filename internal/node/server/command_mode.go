package server

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// connectionMode says how a connection handles its next commands.
type connectionMode uint8

const (
	modeNormal connectionMode = 0
	// modeTransaction lasts from MULTI to EXEC or DISCARD.
	modeTransaction connectionMode = 1 << 0
	// modeCaching lasts for one command after CLIENT CACHING YES. Some clients ignore that command's error
	// and cache the next reply.
	modeCaching connectionMode = 1 << 1

	allModes = modeTransaction | modeCaching
)

var errCaching = errors.New("client-side caching is not supported, because a cached value can be stale")

// checkMode returns an error if the connection's mode refuses command, which is nil if it is unknown.
func (c *connection) checkMode(command *command) error {
	switch {
	case c.mode == modeNormal || command != nil && command.allowedModes&c.mode != 0:
		return nil
	case c.mode == modeCaching:
		if c.mode = modeNormal; command != nil && command.name == "watch" {
			c.ensureTransaction().isAborted = true
		}
		return errCaching
	case command == nil || c.transaction.refusal == nil:
		return c.transaction.refusal
	}
	// rueidis panics unless the refusal of PING contains 'ping'.
	return fmt.Errorf("%w, including '%s'", c.transaction.refusal, command.name)
}

// answerTracking accepts the forms that cache nothing by themselves. Some clients cannot connect without ON OPTIN.
func answerTracking(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	isOptIn := len(arguments) == 4 && isKeyword(arguments[2], "on") && isKeyword(arguments[3], "optin")
	if isOptIn {
		c.setLibrary(libraries["rueidis"], evidenceHandshake)
	}
	if isOptIn || len(arguments) == 3 && isKeyword(arguments[2], "off") {
		return resp.AppendSimpleString(output, "OK"), nil
	}
	return nil, errCaching
}

func answerCaching(c *connection, _ []byte, arguments [][]byte) ([]byte, error) {
	if isKeyword(arguments[2], "yes") {
		c.mode = modeCaching
	}
	return nil, errCaching
}
