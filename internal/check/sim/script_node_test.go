package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// nodeCommands are the script commands that begin with a list of nodes, and run once for each.
var nodeCommands = map[string]func(*script, *node, arguments){
	"status":         (*script).printStatus,
	"snapshot":       func(_ *script, n *node, _ arguments) { n.requestSnapshot() },
	"wait-heartbeat": (*script).waitForHeartbeat,
	"wait-event":     (*script).waitForEvent,

	"read":  (*script).readKey,
	"set":   (*script).setKey,
	"debit": (*script).debitLimit,

	"transfer":       (*script).transferLeadership,
	"change-members": (*script).changeMembership,
	"request-vote":   (*script).requestVote,
	"raise-term":     (*script).raiseTerm,

	"kill":       func(_ *script, n *node, _ arguments) { n.endProcess(exitKill, never) },
	"power-loss": (*script).cutPower,
	"start":      (*script).startNode,
	"pause":      func(s *script, n *node, a arguments) { n.pauseFor(s.parseDuration(a.positional[0])) },
	"freeze":     (*script).freezeClocks,
	"step-clock": (*script).stepClocks,
	"suspend":    func(s *script, n *node, a arguments) { n.suspendFor(s.parseDuration(a.positional[0])) },
	"lag": func(s *script, n *node, a arguments) {
		n.loopLag, n.laggingUntil = s.parseDuration(a.positional[0]), never
	},
	"clock-rate": (*script).setClockRate,

	"measure-log-time": (*script).measureLogTime,

	"stall-disk": func(s *script, n *node, a arguments) { n.stallDiskFor(s.parseDuration(a.positional[0])) },
	"fail-disk":  (*script).failDisk,
	"back-up":    func(s *script, n *node, _ arguments) { s.state.images[n] = n.captureMachineImage() },
	"damage":     (*script).damageDisk,
}

func (s *script) printStatus(n *node, _ arguments) {
	if n.process == nil {
		s.printLine("%v is down", n)
		return
	}
	status := n.process.replica.GetStatus()
	text := fmt.Sprintf("%v %s term=%d x=%s", n, status.Role, status.Term, readModelKeys(n.process.replica.GetState())[0])
	if status.IsRecovering {
		text += " recovering"
	}
	s.printLine("%s", text)
}

// waitForHeartbeat runs until n has just sent appends, and makes that time the origin.
func (s *script) waitForHeartbeat(n *node, _ arguments) {
	previousCount := s.state.heartbeatCounts[n.id]
	if !s.runAndMeasure(time.Second, func() bool { return s.state.heartbeatCounts[n.id] > previousCount }) {
		s.printLine("%v sends no heartbeat", n)
	}
	s.state.origin = s.now
}

func (s *script) waitForEvent(n *node, a arguments) {
	isFound := false
	s.onEvent = func(source *node, event raft.Event) {
		isFound = isFound || source == n && event.String() == a.positional[0]
	}
	if !s.runAndMeasure(s.scaleTimeout(2), func() bool { return isFound }) {
		s.printLine("%v reports no %s", n, a.positional[0])
	}
	s.onEvent = nil
}

// sendRequest prints the reply whenever it arrives. Without the flag "async" it waits for it.
func (s *script) sendRequest(description string, a arguments, send func(printReply func(text string, err error))) {
	hasReply := false
	send(func(text string, err error) {
		switch hasReply = true; {
		case errors.Is(err, replica.ErrUncertain):
			text = "uncertain"
		case err != nil:
			text = "refused"
		}
		s.printLine("%s: %s", description, text)
	})
	if !a.hasFlag("async") && !s.runAndMeasure(2*s.settings.RequestTimeout, func() bool { return hasReply }) {
		s.printLine("%s: no reply", description)
	}
}

func (s *script) readKey(n *node, a arguments) {
	key := a.positional[0]
	s.sendRequest("read "+key, a, func(printReply func(string, error)) {
		s.sendRead(&read{node: n, pause: s.parseDuration(a.options["pause"]), onReply: func(values modelState, err error) {
			printReply(*values.findValue([]byte(key)), err)
		}})
	})
}

func (s *script) setKey(n *node, a arguments) {
	value := []byte(a.positional[1])
	if text, found := a.options["size"]; found {
		value = bytes.Repeat(value, s.parseInteger(text))
	}
	s.sendRequest(fmt.Sprintf("set %s %s", a.positional[0], a.positional[1]), a, func(printReply func(string, error)) {
		request := s.registerWrite(newSetCommand(a.positional[0], value))
		s.sendWrite(&writeAttempt{write: request, node: n, onReply: func(_ outcome, err error) { printReply("OK", err) }})
	})
}

func (s *script) debitLimit(n *node, a arguments) {
	s.sendRequest(fmt.Sprintf("debit %s id=%s", a.positional[0], a.options["id"]), a, func(printReply func(string, error)) {
		request := s.registerWrite(newRequestCommand(kv.OpDebit, int64(s.parseInteger(a.positional[0])), []byte(a.options["id"])))
		s.sendWrite(&writeAttempt{write: request, node: n, onReply: func(actual outcome, err error) {
			printReply(fmt.Sprintf("approved=%t remaining=%d", actual.isApproved, actual.integer), err)
		}})
	})
}

// callReplica runs call on n's event loop now, and prints its error.
func (s *script) callReplica(n *node, call func(*replica.Replica) error) {
	n.postTask(func() {
		if err := call(n.process.replica); err != nil {
			s.printLine("%v: %v", n, err)
		}
	})
	s.runFor(0)
}

func (s *script) transferLeadership(n *node, a arguments) {
	s.callReplica(n, func(r *replica.Replica) error { return r.TransferLeadership(s.parseNodes(a.options["to"])[0].id) })
}

// changeMembership promotes or removes the member that an option names, or else adds a learner.
func (s *script) changeMembership(n *node, a arguments) {
	current, _ := n.process.replica.GetMembership()
	next := slices.Clone(current)
	findMember := func(name string) int {
		return slices.IndexFunc(next, func(member raft.Member) bool { return member.ID == s.parseNodes(name)[0].id })
	}
	if name, found := a.options["promote"]; found {
		next[findMember(name)].IsLearner = false
	} else if name, found := a.options["remove"]; found {
		next = slices.Delete(next, findMember(name), findMember(name)+1)
	} else {
		next = append(next, raft.Member{ID: raft.NodeID(len(s.nodes) + 1), IsLearner: true})
		s.addNode(next)
	}
	s.callReplica(n, func(r *replica.Replica) error { return r.ChangeMembership(next) })
}

func (n *node) receiveMessage(message raft.Message) {
	message.To, message.History = n.id, n.process.replica.GetHistory()
	n.postInput(input{message: raft.AppendMessage(nil, &message)})
}

// requestVote delivers to n a pre-vote and a vote request for the next term, from a candidate
// with the whole committed log. It prints the responses instead of delivering them.
func (s *script) requestVote(n *node, a arguments) {
	last := s.committed[len(s.committed)-1]
	request := raft.Message{From: s.parseNodes(a.options["candidate"])[0].id}
	request.Vote = &raft.VoteRequest{Last: raft.Position{Index: last.Index, Term: last.Term}, Precedence: math.MaxUint8}
	var isAnswered bool
	s.interceptMessage = func(message *raft.Message, encoded []byte) bool {
		if isAnswered || message.From != n.id || message.To != request.From || message.Type != request.Type+1 {
			return s.applyRules(message, encoded)
		}
		s.printLine("%v %v granted=%t term=%d", n, message.Type, !message.VoteResponse.IsRejected, message.Term)
		isAnswered = true
		return true
	}
	for offset, messageType := range []raft.MessageType{raft.MessagePreVote, raft.MessageVote} {
		request.Type, request.Term, isAnswered = messageType, s.newestTerm+raft.Term(offset), false
		n.receiveMessage(request)
		s.runFor(3 * s.settings.DiskLatency)
	}
	s.interceptMessage = s.applyRules
}

// raiseTerm makes n store a higher term, through a refusal that carries it.
func (s *script) raiseTerm(n *node, a arguments) {
	n.receiveMessage(raft.Message{
		Type: raft.MessageVoteResponse, From: n.id%5 + 1, Term: raft.Term(s.parseInteger(a.positional[0])),
		VoteResponse: &raft.VoteResponse{IsRejected: true},
	})
	s.runFor(3 * s.settings.DiskLatency)
}

func (s *script) cutPower(n *node, _ arguments) {
	if service := n.getService(); service != nil {
		s.state.sharedLogPaths[n] = service.log.GetReference().Path
	}
	n.endProcess(exitPowerLoss, never)
}

// startNode does nothing to a running node.
func (s *script) startNode(n *node, a arguments) {
	if text, found := a.options["election-timeout"]; found {
		timeout := s.parseDuration(text)
		n.timing = raft.Timing{ElectionTimeout: timeout, LeaseDuration: timeout * 9 / 10, MaxClockDrift: n.timing.MaxClockDrift, HeartbeatInterval: timeout / 40}
	}
	n.setDiskFull(false)
	n.startTime, n.forcesRecovery, n.keepsRecoverFlag = s.now, a.hasFlag("recover"), a.hasFlag("leftover-recover")
	n.isDamaged = n.isDamaged || n.forcesRecovery
}

// setClockRate sets the rate of both clocks or, with the flag "slew", only of the boot clock.
func (s *script) setClockRate(n *node, a arguments) {
	rate, err := strconv.ParseFloat(a.positional[0], 64)
	require.NoError(s.t, err)
	if a.hasFlag("slew") {
		n.clock.boot.setRate(s.now, rate)
	} else {
		n.setClockRate(rate)
	}
}

// failDisk arms a fault. The process that meets it stays down until "start". "next-sync" and "error" also
// reach the shared log, unless the option "only" is "own-log" or "shared-log".
func (s *script) failDisk(n *node, a arguments) {
	var volumes []*vfs.Memory
	if a.options["only"] != "shared-log" {
		volumes, n.hasDiskFault = append(volumes, n.disk), true
	}
	if a.options["only"] != "own-log" && s.options.UsesService {
		volumes = append(volumes, n.disk.GetServiceVolume())
	}
	switch a.positional[0] {
	case "next-sync":
		for _, volume := range volumes {
			volume.FailNextSync(syscall.EIO)
		}
	case "error":
		for _, volume := range volumes {
			volume.FailAtOperation(s.parseInteger(a.options["operation"]), syscall.EIO)
		}
	case "crash":
		n.disk.StopAtOperation(s.parseInteger(a.options["operation"]))
	case "full":
		n.setDiskFull(true)
	default:
		s.t.Fatalf("unknown disk fault %q", a.positional[0])
	}
}

// damageDisk changes the directory of a node that is down.
func (s *script) damageDisk(n *node, a arguments) {
	switch n.isDamaged = true; a.positional[0] {
	case "wipe":
		n.disk.Wipe(dataDirectory)
	case "restore-copy":
		n.restoreMachineCopy(s.state.images[n], vfs.CopyOptions{IsInPlace: a.hasFlag("in-place"), PreservesTimes: true})
	case "overwrite":
		n.restoreMachineCopy(s.state.images[n], vfs.CopyOptions{IsInPlace: true, SkipsEqualFiles: true})
	case "roll-back":
		n.rollBackMachine(s.state.images[n])
	case "flip-bit":
		volume, path, name, offset := s.findRecord(n, a.options["x"])
		volume.FlipBit(path, name, 8*offset)
	case "truncate":
		volume, path, name, offset := s.findRecord(n, a.options["x"])
		volume.TruncateFile(path, name, offset/vfs.BlockSize*vfs.BlockSize)
	default:
		s.t.Fatalf("unknown damage %q", a.positional[0])
	}
}

func (n *node) restoreMachineCopy(image machineImage, options vfs.CopyOptions) {
	n.disk.RestoreCopy(dataDirectory, image.directory, options)
	for _, log := range image.sharedLogs {
		n.disk.GetServiceVolume().RestoreCopy(log.path, log.image, options)
	}
}

// findRecord returns where n's log, or else its shared log, holds the command that sets x to value.
func (s *script) findRecord(n *node, value string) (volume *vfs.Memory, path, name string, offset int) {
	command := kv.AppendCommand(nil, new(newSetCommand("x", []byte(value))))
	for _, name := range n.disk.ListFiles(dataDirectory) {
		if offset := bytes.Index(n.disk.GetContents(dataDirectory, name), command); offset >= 0 && strings.HasPrefix(name, "segment-") {
			return n.disk, dataDirectory, name, offset
		}
	}
	if path, found := s.state.sharedLogPaths[n]; found {
		volume := n.disk.GetServiceVolume()
		for _, name := range volume.ListFiles(path) {
			if offset := bytes.Index(volume.GetContents(path, name), command); offset >= 0 {
				return volume, path, name, offset
			}
		}
	}
	s.t.Fatalf("the log of %v does not hold x=%s", n, value)
	return nil, "", "", 0
}
