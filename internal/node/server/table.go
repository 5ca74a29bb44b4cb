package server

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// role is the permission that a command needs.
type role = security.Role

const (
	roleConnect = security.RoleNone
	roleRead    = security.RoleReadOnly
	roleFeed    = security.RoleFeed
	roleWrite   = security.RoleReadWrite
	roleAdmin   = security.RoleAdmin
)

// command is a row of the command table. Exactly one of answer, run, read, parseWrite, subcommands, callsFunction and evalName is set;
// answer may also accompany subcommands, for a request that names none.
type command struct {
	name string
	// arity counts the arguments including the name. A negative value is a minimum.
	arity int
	role  role
	keys  keyPositions
	// cost is what a read or an answer takes of a connection's quota, apart from its bytes.
	cost int

	// estimateExtraCost is session.Command.EstimateExtraCost.
	estimateExtraCost func(state *kv.State, arguments [][]byte) int

	// answer appends the reply to a command that does not use the state machine.
	answer func(c *connection, output []byte, arguments [][]byte) ([]byte, error)
	// run replies to a command, or passes it to the session, unless it returns an error.
	run func(c *connection, arguments [][]byte) error
	// describesNode is true if earlier requests can change the answer. It uses only the connection's server and version.
	describesNode bool
	// onQueued, unless nil, runs if the answer has to wait for earlier requests.
	onQueued func(c *connection)
	// read appends the reply to r. It has no side effects, because its reply may be discarded.
	read readFunc
	// readsPayments is true if read uses request IDs or holds, and isStateless if answer ignores the connection.
	readsPayments, isStateless bool
	// readsRequestID is session.Command.ReadsRequestID.
	readsRequestID bool
	// readsOnlyValues is session.Command.ReadsOnlyValues.
	readsOnlyValues bool
	// isSummedOverShards is true if clients add up the replies of all masters.
	isSummedOverShards bool
	// parseWrite fills in write, whose Keys are set already.
	parseWrite  func(write *kv.Command, arguments [][]byte) error
	subcommands []command
	// callsFunction executes the command that the first argument names, which must have isFunction.
	callsFunction, isFunction bool
	// evalName is set if the command runs a script. It names the variant that takes the source.
	evalName string

	isAllowedUnauthenticated bool
	isAllowedAtMemoryLimit   bool
	// isInternal marks a command that gateways send to nodes.
	isInternal bool
	// allowedModes are the modes that neither refuse nor queue the command, besides modeNormal.
	allowedModes connectionMode
	// hasRequestID is true if every outcome is remembered.
	hasRequestID bool
	// usesPaymentKeys is true if the command changes or shows all keys of a payment, and names only the first.
	usesPaymentKeys bool
	// appendResult, unless nil, replaces the usual reply to a write.
	appendResult resultFunc

	// execution is the result of describeExecution.
	execution session.Command
	// permission is set by assignPermissions.
	permission permission
}

func (c *command) describeExecution() session.Command {
	execution := session.Command{AppendRead: c.read, ReadsOnlyValues: c.readsOnlyValues, Cost: c.cost, IsAllowedAtMemoryLimit: c.isAllowedAtMemoryLimit}
	execution.ReadsRequestID = c.readsRequestID
	execution.EstimateExtraCost = c.estimateExtraCost
	execution.IsWatch = c.name == "revision"
	execution.IsKeyless = c.read != nil && c.keys == keyPositions{}
	switch {
	case c.appendResult != nil:
		execution.AppendResult = c.appendResult
	case c.hasRequestID:
		execution.AppendResult = appendRememberedResult
	case c.parseWrite != nil:
		execution.AppendResult = appendResult
	}
	return execution
}

var (
	commands       []command
	commandsByName = map[string]*command{}
)

// The table is built in init because COMMAND refers back to it.
func init() {
	commands = []command{
		{name: "get", arity: 2, role: roleRead, keys: singleKey, read: readGet, readsOnlyValues: true},
		{name: "mget", arity: -2, role: roleRead, keys: allKeys, read: readMGet, readsOnlyValues: true},
		{name: "exists", arity: -2, role: roleRead, keys: allKeys, read: readExists, readsOnlyValues: true},
		{name: "touch", arity: -2, role: roleRead, keys: allKeys, read: readExists, readsOnlyValues: true},
		{name: "strlen", arity: 2, role: roleRead, keys: singleKey, read: readLength, readsOnlyValues: true},
		{name: "type", arity: 2, role: roleRead, keys: singleKey, read: readType, readsOnlyValues: true},
		{name: "ttl", arity: 2, role: roleRead, keys: singleKey, read: newTTLReader(relativeSeconds)},
		{name: "pttl", arity: 2, role: roleRead, keys: singleKey, read: newTTLReader(relativeMilliseconds)},
		{name: "expiretime", arity: 2, role: roleRead, keys: singleKey, read: newTTLReader(unixSeconds)},
		{name: "pexpiretime", arity: 2, role: roleRead, keys: singleKey, read: newTTLReader(unixMilliseconds)},
		{name: "scan", arity: -2, role: roleRead, cost: scanCost, read: readScan},
		{name: "dbsize", arity: 1, role: roleRead, read: readKeyCount, isSummedOverShards: true},
		{name: "feeds", arity: 1, role: roleFeed, run: runFeeds},
		{name: "asking", arity: 1, role: roleFeed, answer: answerAsking},
		{name: "feedread", arity: -5, role: roleFeed, keys: singleKey, run: runFeedRead},
		{name: "xread", arity: -4, role: roleFeed, keys: streamKeys, run: runStreamRead},

		{name: "set", arity: -3, role: roleWrite, keys: singleKey, parseWrite: parseSet},
		{name: "setnx", arity: 3, role: roleWrite, keys: singleKey, parseWrite: parseSetNX, appendResult: appendIntegerResult},
		{name: "setex", arity: 4, role: roleWrite, keys: singleKey, parseWrite: newSetExParser(relativeSeconds)},
		{name: "psetex", arity: 4, role: roleWrite, keys: singleKey, parseWrite: newSetExParser(relativeMilliseconds)},
		{name: "mset", arity: -3, role: roleWrite, keys: keyValuePairs, parseWrite: parseMSet},
		{name: "del", arity: -2, role: roleWrite, keys: allKeys, parseWrite: parseDel, isAllowedAtMemoryLimit: true},
		{name: "unlink", arity: -2, role: roleWrite, keys: allKeys, parseWrite: parseDel, isAllowedAtMemoryLimit: true},
		{name: "delifeq", arity: 3, role: roleWrite, keys: singleKey, parseWrite: parseDelIfEq, isAllowedAtMemoryLimit: true},
		{name: "incr", arity: 2, role: roleWrite, keys: singleKey, parseWrite: newIncrementParser(1)},
		{name: "incrby", arity: 3, role: roleWrite, keys: singleKey, parseWrite: newIncrementParser(1)},
		{name: "decr", arity: 2, role: roleWrite, keys: singleKey, parseWrite: newIncrementParser(-1)},
		{name: "decrby", arity: 3, role: roleWrite, keys: singleKey, parseWrite: newIncrementParser(-1)},
		{name: "expire", arity: -3, role: roleWrite, keys: singleKey, parseWrite: newExpireParser(relativeSeconds), isAllowedAtMemoryLimit: true},
		{name: "pexpire", arity: -3, role: roleWrite, keys: singleKey, parseWrite: newExpireParser(relativeMilliseconds), isAllowedAtMemoryLimit: true},
		{name: "expireat", arity: -3, role: roleWrite, keys: singleKey, parseWrite: newExpireParser(unixSeconds), isAllowedAtMemoryLimit: true},
		{name: "pexpireat", arity: -3, role: roleWrite, keys: singleKey, parseWrite: newExpireParser(unixMilliseconds), isAllowedAtMemoryLimit: true},
		{name: "persist", arity: 2, role: roleWrite, keys: singleKey, parseWrite: parsePersist, isAllowedAtMemoryLimit: true},
		{name: "debit", arity: 4, role: roleWrite, keys: singleKey, parseWrite: parseDebit, isFunction: true, hasRequestID: true},
		{name: "credit", arity: 4, role: roleWrite, keys: singleKey, parseWrite: parseCredit, isFunction: true, hasRequestID: true},
		{name: "authorize", arity: -5, role: roleWrite, keys: countedKeys, parseWrite: parseAuthorize, isFunction: true, hasRequestID: true},
		{name: "capture", arity: -5, role: roleWrite, keys: singleKey, parseWrite: parseCapture, isFunction: true, hasRequestID: true, usesPaymentKeys: true},
		{name: "void", arity: -4, role: roleWrite, keys: singleKey, parseWrite: parseVoid, isFunction: true, hasRequestID: true, usesPaymentKeys: true},
		{name: "setlimit", arity: 4, role: roleWrite, keys: singleKey, parseWrite: parseSetLimit, isFunction: true, hasRequestID: true},
		{name: "balance", arity: 2, role: roleRead, keys: singleKey, read: readBalance, readsOnlyValues: true, isFunction: true},
		{name: "outcome", arity: 3, role: roleRead, keys: singleKey, read: readOutcome, readsRequestID: true, readsPayments: true, isFunction: true},
		{name: "holds", arity: 3, role: roleRead, keys: singleKey, cost: scanCost, read: readHolds, readsPayments: true, isFunction: true, usesPaymentKeys: true},
		{name: "fcall", arity: -4, role: roleWrite, keys: functionKeys, callsFunction: true},
		{name: "fcall_ro", arity: -4, role: roleRead, keys: functionKeys, callsFunction: true},

		{name: "hello", arity: -1, answer: answerHello, isAllowedUnauthenticated: true},
		{name: "auth", arity: -2, answer: answerAuth, isAllowedUnauthenticated: true},
		{name: "ping", arity: -1, answer: answerPing, isStateless: true},
		{name: "echo", arity: 2, answer: answerPing, isStateless: true},
		{name: "time", arity: 1, answer: answerTime, isStateless: true},
		newSlowLogCommand(),
		{name: "quit", arity: -1, answer: answerQuit, isAllowedUnauthenticated: true, allowedModes: allModes},
		{name: "reset", arity: 1, answer: answerReset, allowedModes: allModes},
		{name: "select", arity: 2, answer: answerSelect},
		{name: "readonly", arity: 1, answer: newFollowerReadsAnswer(true)},
		{name: "readwrite", arity: 1, answer: newFollowerReadsAnswer(false)},
		{name: "multi", arity: 1, run: runMulti, allowedModes: modeCaching},
		{name: "exec", arity: 1, run: runExec, allowedModes: modeTransaction},
		{name: "discard", arity: 1, answer: answerDiscard, allowedModes: modeTransaction},
		{name: "watch", arity: -2, role: roleRead, keys: allKeys, run: runWatch},
		{name: "unwatch", arity: 1, answer: answerUnwatch},
		{name: "revision", arity: -2, role: roleRead, keys: allKeys, read: readRevisions, readsOnlyValues: true, isInternal: true},
		{name: "asuser", arity: 2, role: roleRead, run: runAsUser, isInternal: true},
		{name: restrictName, arity: -4, role: roleRead, run: runRestricted, isInternal: true},
		{name: "execbatch", arity: -2, role: roleRead, run: runBatch, isInternal: true},
		{name: "info", arity: -1, role: roleRead, cost: formattingCost, answer: answerInfo, describesNode: true},
		{name: "client", arity: -2, subcommands: []command{
			{name: "id", arity: 2, answer: answerClientID},
			{name: "getname", arity: 2, answer: answerGetName},
			{name: "setname", arity: 3, answer: answerSetName},
			{name: "setinfo", arity: 4, answer: answerSetInfo},
			{name: "info", arity: 2, answer: answerClientInfo},
			{name: "list", arity: -2, role: roleAdmin, cost: scanCost, answer: answerClientList},
			{name: "lease", arity: -3, answer: answerClientLease, onQueued: refreshClientLease},
			{name: "deadline", arity: 3, answer: answerClientDeadline},
			{name: "timeout", arity: 3, answer: answerClientTimeout},
			{name: "tunnel", arity: 2, role: roleRead, run: runClientTunnel},
			{name: "incarnation", arity: -2, run: runClientIncarnation},
			{name: "unordered", arity: 2, answer: answerClientUnordered},
			{name: "slotreport", arity: 2, answer: answerSlotReport},
			{name: "readlink", arity: 3, role: roleRead, run: runClientReadLink},
			{name: "backpressure", arity: 2, answer: answerClientBackpressure},
			{name: "class", arity: 3, answer: answerClientClass},
			{name: "tracking", arity: -3, answer: answerTracking},
			{name: "caching", arity: 3, answer: answerCaching},
		}},
		{name: "command", arity: -1, role: roleRead, answer: answerCommandInfo, subcommands: []command{
			{name: "info", arity: -2, role: roleRead, answer: answerCommandInfo},
			{name: "count", arity: 2, role: roleRead, answer: answerCommandCount},
			{name: "getkeys", arity: -3, role: roleRead, answer: answerGetKeys},
		}},
		{name: "cluster", arity: -2, role: roleRead, subcommands: []command{
			{name: "slots", arity: 2, role: roleRead, answer: newSlotMapAnswer(formatSlots), describesNode: true},
			{name: "shards", arity: 2, role: roleRead, answer: newSlotMapAnswer(formatShards), describesNode: true},
			{name: "nodes", arity: 2, role: roleRead, answer: newSlotMapAnswer(formatNodes), describesNode: true},
			{name: "info", arity: 2, role: roleRead, answer: answerClusterInfo, describesNode: true},
			{name: "keyslot", arity: 3, role: roleRead, answer: answerKeySlot},
			{name: "myid", arity: 2, role: roleRead, answer: answerNodeName},
			{name: "waitleader", arity: 3, role: roleRead, run: runWaitLeader},
		}},
		{name: "config", arity: -2, role: roleAdmin, subcommands: []command{
			{name: "get", arity: -3, role: roleAdmin, cost: formattingCost, answer: answerConfigGet},
		}},
	}
	commands = slices.Concat(commands, listStringCommands(), listHashCommands(), listEvalCommands(), listScriptCommands())
	for index := range commands {
		commands[index].execution = commands[index].describeExecution()
		commands[index].assignPermissions(commands[index].name)
		commandsByName[commands[index].name] = &commands[index]
	}
}

// findCommand returns nil for an unknown name.
func findCommand(name []byte) *command {
	var lowerCaseName [16]byte
	if len(name) > len(lowerCaseName) {
		return nil
	}
	for index, character := range name {
		lowerCaseName[index] = toLowerCase(character)
	}
	return commandsByName[string(lowerCaseName[:len(name)])]
}

// resolveCommand returns found, a result of findCommand, or its subcommand, after checking the number of arguments.
func resolveCommand(found *command, arguments [][]byte) (*command, error) {
	switch {
	case found == nil:
		return nil, fmt.Errorf("unknown command %s", quoteArgument(arguments[0]))
	case !found.acceptsArgumentCount(len(arguments)):
		return nil, newArityError(found.name)
	case found.subcommands == nil || len(arguments) == 1:
		return found, nil
	}
	for index := range found.subcommands {
		if subcommand := &found.subcommands[index]; isKeyword(arguments[1], subcommand.name) {
			if !subcommand.acceptsArgumentCount(len(arguments)) {
				return nil, newArityError(found.name + "|" + subcommand.name)
			}
			return subcommand, nil
		}
	}
	return nil, fmt.Errorf("unknown subcommand %s of %s", quoteArgument(arguments[1]), strings.ToUpper(found.name))
}

func (c *command) acceptsArgumentCount(count int) bool {
	return count == c.arity || c.arity < 0 && count >= -c.arity
}

// isKeyword reports whether argument equals the lower-case keyword, ignoring ASCII case.
func isKeyword(argument []byte, keyword string) bool {
	if len(argument) != len(keyword) {
		return false
	}
	for index, character := range argument {
		if toLowerCase(character) != keyword[index] {
			return false
		}
	}
	return true
}

func toLowerCase(character byte) byte {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}
