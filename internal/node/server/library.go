package server

import (
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// libraries is indexed by the lower-case argument of CLIENT SETINFO LIB-NAME, without its suffix in parentheses.
var libraries = map[string]session.Library{
	"node-redis": {ResendsSeparately: true, RoutesMultiSeparately: true},
	"go-redis":   {SplitsAtClose: true, SplitsAtTimeout: true},
	"rueidis":    {SplitsAtSelfRedirect: true, RefreshesMapLate: true, RoutesMultiSeparately: true},
	"redis-py":   {KeepsFormerMasters: true},
	"ioredis":    {DemotesMasterLate: true, RoutesMultiSeparately: true},
	// These can send the same HELLO as go-redis or rueidis, and need none of their rules.
	"jedis":   {},
	"lettuce": {},
}

// libraryNamesByHello is indexed by the spelling of HELLO. A program can change or omit the name of these
// libraries, but not that command.
var libraryNamesByHello = map[string]string{"hello": "go-redis", "HELLO": "rueidis"}

func (c *connection) inferLibrary(helloSpelling []byte) {
	if !c.hasKnownLibraryName {
		library := libraries[libraryNamesByHello[string(helloSpelling)]]
		library.SplitsAtTimeout = false // The cluster client of ioredis can send the same hello alone, and that rule would fail its requests.
		c.setLibrary(library)
	}
}

// libraryNamesByClient is indexed by the spelling of CLIENT before MAINT_NOTIFICATIONS.
var libraryNamesByClient = map[string]string{"client": "ioredis", "CLIENT": "node-redis"}

// reviseLibrary takes an unsupported request. It corrects inferLibrary at CLIENT MAINT_NOTIFICATIONS in upper case,
// which is part of the handshake of ioredis and node-redis, but not of go-redis or rueidis. In lower case it confirms go-redis.
func (c *connection) reviseLibrary(arguments [][]byte) {
	if c.hasKnownLibraryName || len(arguments) < 2 {
		return
	}
	switch string(arguments[1]) {
	case "MAINT_NOTIFICATIONS":
		c.hasRevisedLibrary = true
		c.setLibrary(libraries[libraryNamesByClient[string(arguments[0])]])
	case "maint_notifications":
		c.setLibrary(libraries["go-redis"])
	}
}

func answerSetInfo(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	if c.hasRevisedLibrary && !c.hasKnownLibraryName {
		c.setLibrary(session.Library{}) // redis-py sends SETINFO after MAINT_NOTIFICATIONS, and node-redis never does.
	}
	if isKeyword(arguments[2], "lib-name") {
		name, _, _ := strings.Cut(string(arguments[3][:min(len(arguments[3]), maxClientNameSize)]), "(")
		if library, isKnown := libraries[strings.ToLower(name)]; isKnown {
			c.hasKnownLibraryName = true
			c.setLibrary(library)
		}
	}
	return answerOK(c, output, arguments)
}

// setLibrary has no effect on a gateway, whose replies need no rules.
func (c *connection) setLibrary(library session.Library) {
	if c.node != nil {
		c.node.SetLibrary(library)
	}
}
