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
}

func answerSetInfo(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	if isKeyword(arguments[2], "lib-name") {
		name, _, _ := strings.Cut(string(arguments[3][:min(len(arguments[3]), maxClientNameSize)]), "(")
		c.session.SetLibrary(libraries[strings.ToLower(name)])
	}
	return answerOK(c, output, arguments)
}
