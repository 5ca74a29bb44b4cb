package server

import (
	"net"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzCommands sends the lines of text as one pipeline. Each must get exactly one well-formed reply.
func FuzzCommands(f *testing.F) {
	for _, seed := range []string{
		"SET b 1 IFEQ 2 GET PX 5", "SET b 1 NX EX 1\nSET b 2 XX KEEPTTL\nPTTL b", "SCAN 0 MATCH *[^a-\\ COUNT 5 TYPE string",
		"FCALL debit 1 b 1 id", "EXPIRE b 1 NX GT", "HELLO 3 AUTH user secret SETNAME name\nGET c", "MULTI\nINCR b\nEXEC",
		"CLIENT TRACKING ON OPTIN\nCLIENT CACHING YES\nGET b", "INFO server raft",
		"SET b 1\nGET b\nMGET b {b}1\nDEL b", "EXPIRE b 9000000000 XX LT", "SETEX b 9223372036854775807 1", "MULTI\nDISCARD", "SELECT 0",
	} {
		f.Add(seed)
	}
	addMinimalRequest := func(name string, arity int) {
		f.Add(name + " b" + strings.Repeat(" 1", max(arity, -arity, 2)-2))
		f.Add(name)
	}
	for _, command := range commands {
		addMinimalRequest(command.name, command.arity)
		for _, subcommand := range command.subcommands {
			addMinimalRequest(command.name+" "+subcommand.name, max(subcommand.arity, -subcommand.arity)-1)
		}
	}
	h := startCommittingHarness(f)
	client := h.connectClient()
	f.Fuzz(func(t *testing.T, text string) {
		lower := strings.ToLower(text)
		namesLibrary := strings.Contains(lower, "setinfo") || strings.Contains(lower, "hello")
		if strings.Contains(lower, "quit") || strings.Contains(lower, "incarnation") || namesLibrary && strings.Contains(lower, "multi") {
			t.Skip("QUIT, a refused CLIENT INCARNATION and a library's MULTI without EXEC close the shared connection")
		}
		// A result must depend only on its own input, but RESET neither forgets a library nor reopens a connection.
		t.Cleanup(func() {
			if t.Failed() || namesLibrary {
				require.NoError(t, client.socket.SetLinger(0))
				client.socket.Close()
				socket, err := net.Dial("tcp", h.address)
				require.NoError(t, err)
				client = &testClient{socket: socket.(*net.TCPConn), stream: socket}
			}
		})
		client.t = t
		client.resetDeadline()
		pipeline := strings.Split(text, "\n")
		client.sendInBackground(append(pipeline, "RESET", "PING marker")...)
		for range pipeline {
			client.readReply()
		}
		client.expectReplies("+RESET", "marker")
	})
}

// FuzzMatchGlob compares matchGlob with path.Match where their syntax agrees: on ASCII without slashes,
// and without ranges, whose bounds only Redis accepts in descending order.
func FuzzMatchGlob(f *testing.F) {
	f.Add("a*[^bc]?\\*", "axxdy*")
	f.Add("[c-a", "b")
	f.Fuzz(func(t *testing.T, pattern, text string) {
		actual := matchGlob([]byte(pattern), []byte(text))
		if strings.Contains(pattern, "-") || strings.ContainsFunc(pattern+text, func(character rune) bool { return character == '/' || character > 127 }) {
			return
		}
		if expected, err := path.Match(pattern, text); err == nil && actual != expected {
			t.Fatalf("pattern %q, text %q: expected %t, actual %t", pattern, text, expected, actual)
		}
	})
}
