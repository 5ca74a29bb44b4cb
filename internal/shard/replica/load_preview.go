package replica

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// A restarted node votes only once every voter has answered its probes, or after an election timeout. Those answers
// need the log, but not the state. So a node reads its log first, and answers from it while it waits for its turn and builds
// its state. A shard then serves as soon as a majority has loaded (journal/restart-time.md).
//
// The answers come from a raft.Core of their own, which gets only probes, runs no timer and stores nothing.

// EventAnsweredDuringLoad reports such an answer.
const EventAnsweredDuringLoad raft.EventKind = "answered-during-load"

// previewLog reads the log, away from the event loop.
func (r *Replica) previewLog() {
	var contents storage.Contents
	var isTrusted bool
	r.options.Executor.Run(func() (err error) {
		contents, isTrusted, err = r.options.Store.PreviewContents()
		return err
	}, func(err error) {
		if r.checkDataFailure(err) {
			return
		}
		if r.loadStep = loadWaiting; isTrusted {
			r.options.Store.ReportReplay()
		}
		if isTrusted && r.reportedCopyCause == nil {
			r.previewCore = r.newPreviewCore(&contents)
		}
	})
}

func (r *Replica) newPreviewCore(contents *storage.Contents) *raft.Core {
	if defect.PreviewOmitsLog {
		contents = &storage.Contents{State: contents.State, Snapshot: contents.Snapshot, Commit: contents.Snapshot.Index}
	}
	now := r.options.Clock.Now()
	core := raft.New(r.newCoreConfig(), contents.State, now)
	core.RestoreState(now, contents.State, contents.Snapshot, contents.Entries, contents.Commit)
	if !defect.PreviewOmitsLog {
		core.RestoreCommit(r.options.Store.GetCommitAck())
	}
	core.DropLoadedEntries(contents.GetEvictedIndex())
	return core
}

// answerDuringLoad follows the checks of r.core, which alone knows whether the node is suspended or removed. Echoes of
// pings show that an answer with entries has arrived.
func (r *Replica) answerDuringLoad(message *raft.Message) {
	core := r.previewCore
	if core == nil || message.Type != raft.MessageProbe && message.Type != raft.MessagePingResponse || message.Term.GetEpoch() > core.GetTerm().GetEpoch() {
		return
	}
	if isAdmitted, _ := core.AdmitMessage(message); !isAdmitted || !core.IsPermitted(message) {
		return
	}
	core.HandleMessage(r.options.Clock.Now(), message)
	for _, answer := range core.TakeMessages() {
		if answer.Type == raft.MessageProbeResponse {
			answer.ProbeResponse.CannotVote = true
			r.reportEvent(raft.Event{Kind: EventAnsweredDuringLoad, Term: answer.Term, Peer: answer.To})
		}
		if (answer.Type == raft.MessageProbeResponse || answer.Type == raft.MessagePing) && r.core.IsPermitted(&answer) && r.verifyEntries(answer.Entries) {
			r.options.Network.Send(&answer)
		}
	}
}
