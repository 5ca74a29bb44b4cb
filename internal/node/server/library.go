package server

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

const gatewayName = "leasekv-gateway"

// PipeliningGatewayName is the library name of a gateway's connections to nodes.
const PipeliningGatewayName = "leasekv-gateway-pipelining"

// SerialGatewayName replaces PipeliningGatewayName on a connection with one write in flight.
const SerialGatewayName = "leasekv-gateway-serial"

// libraries is indexed by the lower-case argument of CLIENT SETINFO LIB-NAME, without its suffix in parentheses.
var libraries = map[string]session.Library{
	"node-redis":          {ResendsSeparately: true, RoutesMultiSeparately: true},
	"go-redis":            {SplitsAtClose: true, SplitsAtTimeout: true, RoutesMultiSeparately: true, StopsReadingAtRefusedMulti: true, IgnoresLastWatchRedirect: true},
	"rueidis":             {SplitsAtSelfRedirect: true, RefreshesMapLate: true, RoutesMultiSeparately: true},
	"redis-py":            {KeepsFormerMasters: true, SharesConnectionAtRetry: true},
	"ioredis":             {DemotesMasterLate: true, RoutesMultiSeparately: true},
	SerialGatewayName:     {ResendsUncertainWrites: true},
	PipeliningGatewayName: {ResendsUncertainWrites: true, ResendsLostPipelines: true},
	"jedis":               {ResumesWrites: true, RoutesMultiSeparately: true},
	"se.redis":            {ResumesWrites: true, RoutesMultiSeparately: true},
}

// libraryEvidence ranks the signs of a library. None replaces a stronger one.
type libraryEvidence uint8

const (
	// evidenceSpelling is the letter case of a command that several libraries send.
	evidenceSpelling libraryEvidence = iota + 1
	// evidenceVersion is a CLIENT SETINFO LIB-VER, which redis-py also sends if a program has removed its name.
	evidenceVersion
	// evidenceOtherName is a CLIENT SETINFO LIB-NAME that names no key of libraries.
	evidenceOtherName
	// evidenceHandshake is CLIENT TRACKING ON OPTIN, with which rueidis connects under whatever name a program gives it.
	evidenceHandshake
	evidenceKnownName
)

// setLibrary records only evidence on a gateway, whose replies need no rules.
func (c *connection) setLibrary(library session.Library, evidence libraryEvidence) {
	if c.libraryEvidence = max(c.libraryEvidence, evidence); c.node != nil && evidence == c.libraryEvidence {
		c.node.SetLibrary(library)
	}
}

func answerSetInfo(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	name, _, _ := strings.Cut(string(arguments[3][:min(len(arguments[3]), maxClientNameSize)]), "(")
	otherLibrary := session.Library{RoutesMultiSeparately: true, StopsReadingAtRefusedMulti: true}
	switch library, isKnown := libraries[strings.ToLower(name)]; {
	case !isKeyword(arguments[2], "lib-name"):
		otherLibrary.SharesConnectionAtRetry = true
		if c.libraryEvidence == evidenceOtherName && c.mayBeRenamedRedisPy(arguments) {
			c.setLibrary(otherLibrary, evidenceOtherName)
		}
		c.setLibrary(otherLibrary, evidenceVersion)
	case isKnown:
		if c.node != nil {
			c.node.isGateway = strings.HasPrefix(name, gatewayName)
		}
		c.setLibrary(library, evidenceKnownName)
	default:
		c.hasSentNameAlone = len(c.followingInput) == 0
		c.setLibrary(otherLibrary, evidenceOtherName)
	}
	return answerOK(c, output, arguments)
}

// minRedisPyVersion is the first major version of redis-py that sends CLIENT SETINFO.
const minRedisPyVersion = 5

// mayBeRenamedRedisPy takes a CLIENT SETINFO LIB-VER that follows an unknown name. The threaded client of redis-py always
// awaits the reply to its name, so no timing can hide it. Most other libraries send their handshake as a pipeline.
func (c *connection) mayBeRenamedRedisPy(arguments [][]byte) bool {
	majorText, _, _ := bytes.Cut(arguments[3], []byte("."))
	majorVersion, err := strconv.Atoi(string(majorText))
	return c.hasSentNameAlone && len(c.followingInput) == 0 && string(arguments[2]) == "LIB-VER" && err == nil && majorVersion >= minRedisPyVersion
}

// libraryNamesByHello is indexed by the spelling of HELLO. A program can omit the name of these libraries, but not that command.
var libraryNamesByHello = map[string]string{"hello": "go-redis", "HELLO": "rueidis"}

// inferLibrary omits the rules that would fail requests of other clients with the same HELLO, such as ioredis and redis-cli.
func (c *connection) inferLibrary(helloSpelling []byte) {
	library := libraries[libraryNamesByHello[string(helloSpelling)]]
	library.SplitsAtTimeout, library.IgnoresLastWatchRedirect, library.RoutesMultiSeparately = false, false, library.StopsReadingAtRefusedMulti
	c.setLibrary(library, evidenceSpelling)
}

// inferFromReadyCheck takes an INFO. An ioredis that sends no name begins with that command in lower case, after any AUTH.
func (c *connection) inferFromReadyCheck(arguments [][]byte) {
	isFirst := c.requestCount == 1 || c.requestCount == 2 && c.users != nil
	if isFirst && c.node != nil {
		c.node.verifiesIdentity = c.node.verifiesIdentity || isIdentityQuery(arguments)
	}
	if isFirst && c.libraryEvidence == 0 && len(arguments) == 1 && string(arguments[0]) == "info" {
		c.setLibrary(session.Library{RoutesMultiSeparately: true}, evidenceSpelling)
	}
}

// libraryNamesByClient is indexed by the spelling of CLIENT before MAINT_NOTIFICATIONS.
var libraryNamesByClient = map[string]string{"client": "ioredis", "CLIENT": "node-redis"}

// reviseLibrary takes an unsupported request. It corrects inferLibrary at CLIENT MAINT_NOTIFICATIONS in upper case,
// which is part of the handshake of ioredis and node-redis, but not of go-redis or rueidis. In lower case it confirms go-redis.
func (c *connection) reviseLibrary(arguments [][]byte) {
	if len(arguments) < 2 {
		return
	}
	switch string(arguments[1]) {
	case "MAINT_NOTIFICATIONS":
		c.setLibrary(libraries[libraryNamesByClient[string(arguments[0])]], evidenceSpelling)
	case "maint_notifications":
		c.setLibrary(libraries["go-redis"], evidenceSpelling)
	}
}
