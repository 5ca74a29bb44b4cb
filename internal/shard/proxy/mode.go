package proxy

import (
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// mode holds the settings of a client's connection that affect a forwarded request.
type mode struct {
	version                                       resp.Version
	acceptsLease, acceptsFollower, namesEndpoints bool
}

// getInitialMode returns the mode of a new connection to n.
func (n *Node) getInitialMode() mode {
	return mode{version: resp.Version2, acceptsLease: !n.RequiresClientLease}
}

// listChanges returns the commands that take a connection from m to next.
func (m mode) listChanges(next mode) (commands [][]string) {
	if m.version != next.version {
		commands = append(commands, []string{"HELLO", strconv.Itoa(int(next.version))})
	}
	if m.acceptsLease != next.acceptsLease {
		commands = append(commands, clientlease.Probe{AcceptsLease: next.acceptsLease}.ListArguments())
	}
	if m.acceptsFollower != next.acceptsFollower {
		commands = append(commands, []string{selectKeyword(next.acceptsFollower, "READONLY", "READWRITE")})
	}
	if m.namesEndpoints != next.namesEndpoints {
		commands = append(commands, []string{"CLIENT", "REDIRECT", selectKeyword(next.namesEndpoints, "ENDPOINTS", "NODES")})
	}
	return commands
}

func selectKeyword(isOn bool, onKeyword, offKeyword string) string {
	if isOn {
		return onKeyword
	}
	return offKeyword
}
