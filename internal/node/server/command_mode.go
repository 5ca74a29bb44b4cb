package server

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// connectionMode records a refused feature whose commands the client may have sent already.
type connectionMode uint8

const (
	modeNormal connectionMode = 0
	// modeTransaction lasts from MULTI to EXEC or DISCARD. Executing its commands one by one would break
	// the atomicity that the client expects.
	modeTransaction connectionMode = 1 << 0
	// modeCaching lasts for one command after CLIENT CACHING YES. Some clients ignore that command's error
	// and cache the next reply.
	modeCaching connectionMode = 1 << 1

	allModes = modeTransaction | modeCaching
)

var (
	errTransaction = errors.New("MULTI is not supported: commands are refused until EXEC or DISCARD")
	errCaching     = errors.New("client-side caching is not supported, because a cached value can be stale")
)

// checkMode returns an error if the connection's mode refuses command, which is nil if it is unknown.
func (c *connection) checkMode(command *command) error {
	switch {
	case c.mode == modeNormal || command != nil && command.allowedModes&c.mode != 0:
		return nil
	case c.mode == modeCaching:
		c.mode = modeNormal
		return errCaching
	case command == nil:
		return errTransaction
	}
	// rueidis panics unless the refusal of PING contains 'ping'.
	return fmt.Errorf("%w, including '%s'", errTransaction, command.name)
}

// answerMulti leaves the refusal to the commands that are pipelined behind it. After an error, go-redis 9.21 reuses the
// connection without reading their replies. A client that awaits MULTI needs the error, because it can send them to another node.
func answerMulti(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	c.mode = modeTransaction
	if !c.hasInputAfterRequest || c.node != nil && c.node.MayBypassTransaction() {
		return nil, errTransaction
	}
	return resp.AppendSimpleString(output, "OK"), nil
}

func answerExec(c *connection, _ []byte, _ [][]byte) ([]byte, error) {
	if c.mode != modeTransaction {
		return nil, errors.New("EXEC without MULTI")
	}
	c.mode = modeNormal
	return nil, codedError("EXECABORT MULTI is not supported: no command was executed")
}

func answerDiscard(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	if c.mode != modeTransaction {
		return nil, errors.New("DISCARD without MULTI")
	}
	c.mode = modeNormal
	return resp.AppendSimpleString(output, "OK"), nil
}

// answerTracking accepts the forms that cache nothing by themselves. Some clients cannot connect without ON OPTIN.
func answerTracking(_ *connection, output []byte, arguments [][]byte) ([]byte, error) {
	isOptIn := len(arguments) == 4 && isKeyword(arguments[2], "on") && isKeyword(arguments[3], "optin")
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
