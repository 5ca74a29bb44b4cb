package gateway

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

var memberAddresses = []string{"node:1", "node:2", "node:3"}

// simulatedShard gives only what nodes promise: a connection executes its writes in order, and none after a refused or
// dropped one. Any node answers reads. A command is the index of an operation, and a reply states when it executed.
type simulatedShard struct {
	random     *rand.Rand
	now        time.Duration
	timers     []*simulatedTimer
	sockets    []*simulatedSocket
	leader     string
	paused     string
	operations []*operation
	lastStep   int
	// failedAddress answers nothing, like paused, but no fault changes it.
	failedAddress string
	// mayBeFull lets a new write get OOM.
	mayBeFull bool
	// link is nil unless the nodes announce a read link.
	link *simulatedLink
	// moves is nil unless there is a second shard.
	moves *simulatedMoves
}

type operation struct {
	slot  int
	class routing.Class
	// isReadOnlyScript marks a DeduplicatedWrite that executes as a read.
	isReadOnlyScript bool
	// executionSteps holds the steps at which a write took effect.
	executionSteps []int
	paddingSize    int
}

type simulatedTimer struct {
	shard       *simulatedShard
	expire      func()
	expiry      time.Duration
	isScheduled bool
}

func (t *simulatedTimer) Reset(delay time.Duration) {
	t.expiry, t.isScheduled = t.shard.now+delay, true
}

type simulatedHost struct {
	*shardRoute
	shard *simulatedShard
}

func (h simulatedHost) ReadClock() time.Duration { return h.shard.now }

func (simulatedHost) RecordLeaderChange(error) {}

func (h simulatedHost) NewTimer(expire func()) routing.Timer {
	timer := &simulatedTimer{shard: h.shard, expire: expire}
	h.shard.timers = append(h.shard.timers, timer)
	return timer
}

func (h simulatedHost) OpenSocket(route *routing.Connection[*request]) routing.Socket[*request] {
	socket := &simulatedSocket{connection: &nodeConnection{shard: h.shardRoute, route: route, isSerial: h.isFull()}}
	h.shard.sockets = append(h.shard.sockets, socket)
	return socket
}

type simulatedSocket struct {
	connection            *nodeConnection
	commands, replies     []string
	isOpen, refusesWrites bool
}

func (s *simulatedSocket) SendRequest(routed *routedRequest) {
	r := routed.Payload
	if routed.Class.IsWrite() {
		r.queue.beginAttempt(r, s.connection)
	}
	if arguments, _, _ := new(resp.RequestParser).ParseRequest(r.data, nil); len(arguments) > 0 { // The parts of a fanOut are in RESP.
		s.SendCommand(string(arguments[0]))
	} else {
		s.SendCommand(string(r.data))
	}
}

func (s *simulatedSocket) SendCommand(arguments ...string) {
	s.commands = append(s.commands, arguments[0])
}
func (s *simulatedSocket) CanSend() bool { return len(s.commands) < 8 }
func (s *simulatedSocket) Close()        { s.connection.isClosed = true }

// stepSocket lets one connection open, execute a command, deliver a reply or, if hasFaults, fail.
func (s *simulatedShard) stepSocket(hasFaults bool) {
	s.sockets = slices.DeleteFunc(s.sockets, func(socket *simulatedSocket) bool { return socket.connection.isClosed })
	if len(s.sockets) == 0 {
		return
	}
	switch socket := s.sockets[s.random.IntN(len(s.sockets))]; {
	case hasFaults && s.random.IntN(100) == 0:
		socket.connection.route.HandleClose(errors.New("reset"))
	case socket.connection.route.GetAddress() == s.paused || socket.connection.route.GetAddress() == s.failedAddress:
	case !socket.isOpen:
		socket.isOpen = true
		socket.connection.route.HandleOpen()
	case len(socket.commands) > 0 && s.random.IntN(2) == 0:
		socket.replies = append(socket.replies, s.executeCommand(socket, socket.commands[0], hasFaults)+"\r\n")
		socket.commands = socket.commands[1:]
	case len(socket.replies) > 0:
		reply := socket.replies[0]
		socket.replies = socket.replies[1:]
		socket.connection.HandleInput([]byte(reply))
	}
}

func (s *simulatedShard) executeCommand(socket *simulatedSocket, command string, hasFaults bool) (reply string) {
	address := socket.connection.route.GetAddress()
	isLeader := address == s.leader || address == otherShardAddress
	index, err := strconv.Atoi(command)
	switch {
	case command == "INFO" && isLeader && s.link != nil:
		return strings.TrimSpace(string(resp.AppendBulk(nil, "raft_role:leader\r\ngateway_port:9\r\nread_link_token:1")))
	case command == "CLIENT" && s.link != nil:
		return strings.TrimSpace(simulatedReport)
	case command == "INFO" && isLeader:
		return "+raft_role:leader"
	case command == "INFO":
		return "+raft_role:follower"
	case command == "EXISTS":
		return ":0"
	case err != nil:
		return "+OK"
	}
	op, isFailing := s.operations[index], func() bool { return hasFaults && s.random.IntN(30) == 0 }
	if owner := s.findOtherOwner(address, op.slot); owner != "" {
		socket.refusesWrites = true
		return fmt.Sprint("-MOVED ", op.slot, " ", owner)
	}
	if s.lastStep++; !op.class.IsWrite() {
		if isFailing() {
			return "-TRYAGAIN"
		}
		return s.executeRead(command)
	}
	if socket.refusesWrites = socket.refusesWrites || !isLeader || isFailing(); socket.refusesWrites {
		return "-MOVED 0 " + s.leader
	}
	if socket.refusesWrites = isFailing(); socket.refusesWrites {
		return "-UNCERTAIN"
	}
	if op.isReadOnlyScript {
		if isFailing() {
			return "-UNCERTAIN"
		}
		return s.executeRead(command)
	}
	if op.class == routing.PlainWrite || len(op.executionSteps) == 0 {
		if s.mayBeFull && isFailing() {
			socket.refusesWrites = !socket.connection.isSerial
			return "-OOM the shard is full"
		}
		op.executionSteps = append(op.executionSteps, s.lastStep)
	}
	if isFailing() {
		return "-UNCERTAIN"
	}
	return fmt.Sprintf("+%d %d", index, op.executionSteps[0])
}

func (s *simulatedShard) executeRead(command string) (reply string) {
	index, _ := strconv.Atoi(command)
	s.lastStep++
	return fmt.Sprintf("+%d %d %s", index, s.lastStep, strings.Repeat("x", s.operations[index].paddingSize))
}

func (s *simulatedShard) advanceTime(duration time.Duration) {
	s.now += duration
	for _, timer := range s.timers {
		if timer.isScheduled && timer.expiry <= s.now {
			timer.isScheduled = false
			timer.expire()
		}
	}
}
