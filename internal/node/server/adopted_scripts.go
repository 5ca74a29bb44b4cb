package server

import (
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// Redis forgets its scripts only with its connections. So ioredis sends a source once on each, and then its digest. In a
// transaction it does not notice NOSCRIPT, and the other commands execute without the script.

var errForgottenScript = codedError("ERR a replacement of the gateway may have lost the script of EVALSHA; closing the connection")

// passedScriptCount is scriptCache.CountAdded at the last EncodeScripts.
var passedScriptCount atomic.Uint64

// EncodeScripts returns the cached scripts of this process, for the AdoptScripts of its successor.
func EncodeScripts() []byte {
	passedScriptCount.Store(scriptCache.CountAdded())
	return appendArgumentList(nil, scriptCache.ListSources())
}

// AdoptScripts takes a result of EncodeScripts.
func AdoptScripts(encoded []byte) {
	reader := wire.NewReader(encoded)
	for _, source := range readArgumentList(&reader) {
		scriptCache.AddScript(source)
	}
}

// areScriptsPassed reports whether the successor has every script that the client may have sent.
func (c *connection) areScriptsPassed() bool {
	return !c.mayNameLostScript && scriptCache.CountAdded() == passedScriptCount.Load()
}

// checkLostScript takes a script of a transaction. After the close, its client sends the source again. The shards
// cannot tell whether that is necessary, because a leader also knows scripts that the next one lacks.
func (c *connection) checkLostScript(command *command, arguments [][]byte) error {
	if !c.mayNameLostScript || command.name == command.evalName || scriptCache.FindScript(normalizeDigest(arguments[1])) != nil {
		return nil
	}
	c.isEnding = true
	return errForgottenScript
}
