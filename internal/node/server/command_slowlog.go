package server

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// As in Redis, SLOWLOG lists executions of at least 10 ms, without their waits. Only a script can take that long.
const (
	slowScriptDuration = 10 * time.Millisecond
	maxSlowLogLength   = 128
)

// slowLog is safe for concurrent use.
type slowLog struct {
	mutex sync.Mutex
	// entries holds encoded replies, and begins with the newest.
	entries [][]byte
	nextID  int64
}

func newSlowLogCommand() command {
	return command{name: "slowlog", arity: -2, role: roleRead, subcommands: []command{
		{name: "get", arity: -2, role: roleRead, run: runSlowLogGet},
		{name: "len", arity: 2, role: roleRead, run: runSlowLogLength},
		{name: "reset", arity: 2, role: roleWrite, run: runSlowLogReset},
	}}
}

// addEntry records the digests of the scripts. Their keys and arguments may be card numbers.
func (l *slowLog) addEntry(program *scriptProgram, duration time.Duration) {
	const maxArgumentCount = 32
	arguments := []string{"EVALSHA"}
	for _, step := range program.steps {
		if step.script != nil && len(arguments) < maxArgumentCount {
			arguments = append(arguments, step.script.Digest)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := resp.AppendArrayHeader(nil, 6)
	for _, number := range []int64{l.nextID, time.Now().Unix(), duration.Microseconds()} {
		entry = resp.AppendInteger(entry, number)
	}
	entry = resp.AppendBulk(resp.AppendBulk(resp.AppendCommand(entry, arguments...), ""), program.clientName)
	l.entries, l.nextID = slices.Insert(l.entries[:min(len(l.entries), maxSlowLogLength-1)], 0, entry), l.nextID+1
}

// runSlowLog answers from a node's log. A gateway merges the answers of all shards.
func (c *connection) runSlowLog(arguments [][]byte, answer func(*slowLog) []byte, mergeReplies func([]resp.Reply) []byte) error {
	request := DataRequest{Arguments: arguments, Slot: NoSlot, Version: c.version, MergeReplies: mergeReplies, command: commandsByName["slowlog"]}
	request.answerOnNode = func(s *NodeServer) []byte {
		log := &s.scriptRunners.slowLog
		log.mutex.Lock()
		defer log.mutex.Unlock()
		return answer(log)
	}
	return c.session.QueueRequest(&request)
}

func runSlowLogGet(c *connection, arguments [][]byte) (err error) {
	count := int64(10)
	if len(arguments) > 3 {
		return newArityError("slowlog|get")
	}
	if len(arguments) == 3 {
		if count, err = parseBoundedInteger("count", arguments[2], -1, math.MaxInt64); err != nil {
			return err
		}
	}
	listEntries := func(entries [][]byte) []byte {
		if count >= 0 {
			entries = entries[:min(count, int64(len(entries)))]
		}
		return append(resp.AppendArrayHeader(nil, len(entries)), slices.Concat(entries...)...)
	}
	return c.runSlowLog(arguments, func(log *slowLog) []byte { return listEntries(log.entries) },
		func(replies []resp.Reply) []byte { return listEntries(mergeSlowLogs(replies)) })
}

// mergeSlowLogs returns the entries of all replies, beginning with the newest.
func mergeSlowLogs(replies []resp.Reply) (entries [][]byte) {
	for _, reply := range replies {
		for reply.Count > 0 {
			remaining := reply.Bytes
			reply.PopElement()
			entries = append(entries, remaining[:len(remaining)-len(reply.Bytes)])
		}
	}
	getTime := func(encoded []byte) int64 {
		entry, _, _ := resp.ParseReply(encoded)
		entry.PopElement()
		return entry.PopElement().Integer
	}
	slices.SortStableFunc(entries, func(left, right []byte) int { return cmp.Compare(getTime(right), getTime(left)) })
	return entries
}

func runSlowLogLength(c *connection, arguments [][]byte) error {
	return c.runSlowLog(arguments, func(log *slowLog) []byte { return resp.AppendInteger(nil, int64(len(log.entries))) }, SumIntegers)
}

func runSlowLogReset(c *connection, arguments [][]byte) error {
	reply := resp.AppendSimpleString(nil, "OK")
	return c.runSlowLog(arguments, func(log *slowLog) []byte {
		log.entries = nil
		return reply
	}, func([]resp.Reply) []byte { return reply })
}
