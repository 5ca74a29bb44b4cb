package server

import (
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// malformedReply begins with no RESP type. See session.Library.SplitsAtClose.
const malformedReply = "closed after a redirect: the unanswered requests were not executed\r\n"

// libraries is indexed by the lower-case argument of CLIENT SETINFO LIB-NAME, without its suffix in parentheses.
var libraries = map[string]session.Library{
	"node-redis": {ResendsSeparately: true},
	"go-redis":   {SplitsAtClose: true},
	"rueidis":    {SplitsAtSelfRedirect: true},
	// These can send the same HELLO as go-redis or rueidis, and need none of their rules.
	"ioredis":  {},
	"redis-py": {},
	"jedis":    {},
	"lettuce":  {},
}

// libraryNamesByHello is indexed by the spelling of HELLO. A program can change or omit the name of these
// libraries, but not that command.
var libraryNamesByHello = map[string]string{"hello": "go-redis", "HELLO": "rueidis"}

func (c *connection) inferLibrary(helloSpelling []byte) {
	if !c.hasKnownLibraryName {
		c.session.SetLibrary(libraries[libraryNamesByHello[string(helloSpelling)]])
	}
}

// reviseLibrary takes an unsupported request. It undoes inferLibrary at CLIENT MAINT_NOTIFICATIONS in upper case,
// which is part of the handshake of ioredis and node-redis, but not of go-redis or rueidis.
func (c *connection) reviseLibrary(arguments [][]byte) {
	if !c.hasKnownLibraryName && len(arguments) > 1 && string(arguments[1]) == "MAINT_NOTIFICATIONS" {
		c.session.SetLibrary(session.Library{})
	}
}

func answerSetInfo(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	if isKeyword(arguments[2], "lib-name") {
		name, _, _ := strings.Cut(string(arguments[3][:min(len(arguments[3]), maxClientNameSize)]), "(")
		if library, isKnown := libraries[strings.ToLower(name)]; isKnown {
			c.hasKnownLibraryName = true
			c.session.SetLibrary(library)
		}
	}
	return answerOK(c, output, arguments)
}
