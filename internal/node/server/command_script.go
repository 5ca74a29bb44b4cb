package server

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// A gateway sends SCRIPT LOAD and FLUSH to every shard as SHARDSCRIPT, which a follower redirects to its leader. Cluster
// clients send SCRIPT to every node themselves, so there a follower changes only its cache.
const shardScriptName = "shardscript"

func listScriptCommands() []command {
	return []command{
		{name: "script", arity: -2, role: roleRead, subcommands: []command{
			{name: "load", arity: 3, role: roleWrite, run: runScriptLoad},
			{name: "flush", arity: -2, role: roleWrite, run: runScriptFlush},
			{name: "exists", arity: -3, role: roleRead, run: runScriptExists},
			{name: "kill", arity: 2, role: roleRead, answer: answerScriptKill},
		}},
		{name: shardScriptName, arity: -2, role: roleRead, subcommands: []command{
			{name: "load", arity: 3, role: roleWrite, run: runScriptLoad, isInternal: true},
			{name: "flush", arity: -2, role: roleWrite, run: runScriptFlush, isInternal: true},
		}},
	}
}

func runScriptLoad(c *connection, arguments [][]byte) error {
	eval, wasCached := commandsByName["eval"], scriptCache.HasSource(arguments[2])
	loaded, err := findScript(eval, arguments[2])
	if err != nil {
		return err
	}
	program := c.newProgram()
	program.steps = []programStep{{command: eval, script: loaded, arguments: [][]byte{[]byte("script"), []byte(loaded.Digest)}}}
	program.write, program.writeReply = &kv.Command{Op: kv.OpStoreScript, Expected: loaded.Source}, resp.AppendBulk(nil, loaded.Digest)
	return c.queueScriptChange(arguments, program, func(output, reply []byte) []byte {
		if reply[0] == byte(resp.KindError) && !wasCached {
			scriptCache.RemoveScript(loaded.Digest)
		}
		return append(output, reply...)
	})
}

func runScriptFlush(c *connection, arguments [][]byte) error {
	if len(arguments) > 3 || len(arguments) == 3 && !isKeyword(arguments[2], "sync") && !isKeyword(arguments[2], "async") {
		return errSyntax
	}
	scriptCache.RemoveAll()
	program := c.newProgram()
	program.write, program.writeReply = &kv.Command{Op: kv.OpFlushScripts}, resp.AppendSimpleString(nil, "OK")
	return c.queueScriptChange(arguments, program, nil)
}

func (c *connection) queueScriptChange(arguments [][]byte, program *scriptProgram, filter session.ReplyFilter) error {
	request := DataRequest{Arguments: arguments, Slot: NoSlot, Version: c.version, FilterReply: filter, command: commandsByName[shardScriptName]}
	switch {
	case c.node == nil:
		arguments[0], request.write, request.program = []byte(shardScriptName), &programWrite, program
		request.MergeReplies = func([]resp.Reply) []byte { return program.writeReply }
		return c.session.QueueRequest(&request)
	case !isKeyword(arguments[0], shardScriptName) && c.node.server.hasOtherLeader():
		for _, step := range program.steps {
			if err := step.script.CheckSyntax(); err != nil {
				scriptCache.RemoveScript(step.script.Digest)
				return err
			}
		}
		c.addReply(program.writeReply)
		return nil
	}
	return c.queueProgram(&request, program)
}

// scriptExistsCommand includes the cache of the node. A gateway gets storedScriptExistsCommand, because it would send the
// digest to the next leader too, which executes the other commands of a transaction without the script.
var scriptExistsCommand, storedScriptExistsCommand = newScriptExistsCommand(true), newScriptExistsCommand(false)

func runScriptExists(c *connection, arguments [][]byte) error {
	var areCached []bool
	for _, digest := range arguments[2:] {
		areCached = append(areCached, scriptCache.FindScript(normalizeDigest(digest)) != nil)
	}
	mergeReplies := func(replies []resp.Reply) []byte {
		output := resp.AppendArrayHeader(nil, len(areCached))
		for _, isCached := range areCached {
			var flags []int64
			for index := range replies {
				flags = append(flags, replies[index].PopElement().Integer)
			}
			output = appendFlag(output, isCached || !slices.Contains(flags, 0))
		}
		return output
	}
	request := DataRequest{Arguments: arguments, Slot: NoSlot, Version: c.version, MergeReplies: mergeReplies, command: scriptExistsCommand}
	if c.node != nil && c.node.isGateway {
		request.command = storedScriptExistsCommand
	}
	return c.session.QueueRequest(&request)
}

func newScriptExistsCommand(includesCache bool) *command {
	appendRead := func(output []byte, state *kv.State, r *session.Request) []byte {
		output = resp.AppendArrayHeader(output, len(r.Arguments)-1)
		for _, argument := range r.Arguments[1:] {
			digest := normalizeDigest(argument)
			output = appendFlag(output, state.HasScript(digest) || includesCache && scriptCache.FindScript(digest) != nil)
		}
		return output
	}
	return &command{name: "script", execution: session.Command{AppendRead: appendRead, IsKeyless: true}}
}

// answerScriptKill has nothing to stop, because a script never blocks the server, and its budget ends it.
func answerScriptKill(*connection, []byte, [][]byte) ([]byte, error) {
	return nil, codedError("NOTBUSY No scripts in execution right now.")
}
