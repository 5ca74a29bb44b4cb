package server

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// Redis forgets its scripts only with its connections. So ioredis sends a source once on each, and then its digest. In a
// transaction it does not notice NOSCRIPT, and the other commands execute without the script.

var errForgottenScript = codedError("ERR a replacement of the gateway has lost the script of EVALSHA; closing the connection")

// EncodeScripts returns the cached scripts of this process, for the AdoptScripts of its successor.
func EncodeScripts() []byte { return appendArgumentList(nil, scriptCache.ListSources()) }

// AdoptScripts takes a result of EncodeScripts, or nothing from a predecessor of 0.4.0.
func AdoptScripts(encoded []byte) {
	reader := wire.NewReader(encoded)
	for _, source := range readArgumentList(&reader) {
		scriptCache.AddScript(source)
	}
}

// addQueuedReply answers a command that a transaction has queued. If an adopted connection names a script that neither
// the cache nor the shards have, it ends the connection instead, after which its client sends the source again.
func (c *connection) addQueuedReply(command *command, arguments [][]byte) error {
	const queuedReply = "+QUEUED\r\n"
	var digest string
	if c.storedDigests != nil && command.isScript() && !isKeyword(arguments[0], command.evalName) {
		digest = normalizeDigest(arguments[1])
	}
	if digest == "" || c.storedDigests[digest] || scriptCache.FindScript(digest) != nil {
		c.addReply([]byte(queuedReply))
		return nil
	}
	watches := &c.transaction.watches
	request := c.newScriptExistsRequest([][]byte{[]byte("SCRIPT"), []byte("EXISTS"), arguments[1]})
	request.FilterReply = func(output, reply []byte) []byte {
		watches.pendingCount--
		if flags, _, _ := resp.ParseReply(reply); flags.Kind != resp.KindArray || flags.PopElement().Integer == 0 {
			c.isEnding = true
			return appendError(output, errForgottenScript)
		}
		c.storedDigests[digest] = true
		return append(output, queuedReply...)
	}
	watches.pendingCount++ // The next request waits, as it does for WATCH.
	return c.session.QueueRequest(request)
}
