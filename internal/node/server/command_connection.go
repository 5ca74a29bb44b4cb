package server

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const (
	serverName = "leasekv"
	// redisVersion is the Redis version whose client behavior the server supports. Clients choose commands by it.
	redisVersion      = "7.2.0"
	maxClientNameSize = 256
)

type answerFunc = func(c *connection, output []byte, arguments [][]byte) ([]byte, error)

func answerOK(_ *connection, output []byte, _ [][]byte) ([]byte, error) {
	return resp.AppendSimpleString(output, "OK"), nil
}

// answerPing also answers ECHO.
func answerPing(_ *connection, output []byte, arguments [][]byte) ([]byte, error) {
	switch len(arguments) {
	case 1:
		return resp.AppendSimpleString(output, "PONG"), nil
	case 2:
		return resp.AppendBulk(output, arguments[1]), nil
	}
	return nil, newArityError("ping")
}

func answerQuit(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	c.isEnding = true
	return resp.AppendSimpleString(output, "OK"), nil
}

func answerReset(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	c.endTransaction()
	c.setClient("", resp.Version2)
	c.pinnedIncarnation = ""
	c.setDeadline(0)
	c.refusesLease = false
	c.setFollowerReads(false)
	c.session.ResetLeaseReads()
	if session, isGateway := c.session.(GatewaySession); isGateway {
		session.SetTimeout(0)
	}
	if c.server.admission != nil {
		c.beginAuthentication()
	}
	return resp.AppendSimpleString(output, "RESET"), nil
}

func answerSelect(_ *connection, output []byte, arguments [][]byte) ([]byte, error) {
	if string(arguments[1]) != "0" {
		return nil, fmt.Errorf("database %s does not exist: a cluster has only database 0", quoteArgument(arguments[1]))
	}
	return resp.AppendSimpleString(output, "OK"), nil
}

func answerHello(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	if len(arguments) > 1 {
		if err := c.applyHello(arguments[1], arguments[2:]); err != nil {
			return nil, err
		}
		c.inferLibrary(arguments[0])
	}
	if c.pending != nil {
		return nil, errNotAuthenticated
	}
	nodeRole := "replica"
	if c.server.backend.IsMaster() {
		nodeRole = "master"
	}
	output = resp.AppendMapHeader(output, c.version, 7)
	output = appendTextField(output, "server", serverName)
	output = appendTextField(output, "version", redisVersion)
	output = appendIntegerField(output, "proto", int64(c.version))
	output = appendIntegerField(output, "id", int64(c.id))
	output = appendTextField(output, "mode", c.getServerMode())
	output = appendTextField(output, "role", nodeRole)
	return resp.AppendArrayHeader(resp.AppendBulk(output, "modules"), 0), nil
}

// applyHello changes neither the user, the name nor the version if it returns an error.
func (c *connection) applyHello(version []byte, options [][]byte) error {
	if string(version) != "2" && string(version) != "3" {
		return codedError(fmt.Sprintf("NOPROTO unsupported protocol version %s: expected 2 or 3", quoteArgument(version)))
	}
	var authArguments, nameArguments [][]byte
	for len(options) > 0 {
		switch {
		case len(options) >= 3 && isKeyword(options[0], "auth"):
			authArguments, options = options[1:3], options[3:]
		case len(options) >= 2 && isKeyword(options[0], "setname"):
			nameArguments, options = options[1:2], options[2:]
		default:
			return errSyntax
		}
	}
	name := c.name
	if nameArguments != nil {
		if err := checkClientName(nameArguments[0]); err != nil {
			return err
		}
		name = string(nameArguments[0])
	}
	if authArguments != nil {
		if err := c.authenticateUser(string(authArguments[0]), authArguments[1]); err != nil {
			return err
		}
	}
	if c.pending != nil {
		return errNotAuthenticated
	}
	c.setClient(name, resp.Version(version[0]-'0'))
	return nil
}

func checkClientName(name []byte) error {
	if len(name) > maxClientNameSize || slices.ContainsFunc(name, func(character byte) bool { return character <= ' ' || character > '~' }) {
		return fmt.Errorf("client name %s must have at most %d printable ASCII characters and no spaces", quoteArgument(name), maxClientNameSize)
	}
	return nil
}

func answerSetName(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	if err := checkClientName(arguments[2]); err != nil {
		return nil, err
	}
	c.setClient(string(arguments[2]), c.version)
	return resp.AppendSimpleString(output, "OK"), nil
}

func answerGetName(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	return appendValue(output, c.version, []byte(c.name), c.name != ""), nil
}

func answerClientID(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	return resp.AppendInteger(output, int64(c.id)), nil
}

func answerClientInfo(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	return resp.AppendBulk(output, c.describeClient().appendLine(nil)), nil
}

func appendTextField(output []byte, name, value string) []byte {
	return resp.AppendBulk(resp.AppendBulk(output, name), value)
}

func appendIntegerField(output []byte, name string, value int64) []byte {
	return resp.AppendInteger(resp.AppendBulk(output, name), value)
}
