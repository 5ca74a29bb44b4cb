package node

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// identityStore connects the machine's identity file to the node. Without a file, its machine stays the zero value.
type identityStore struct {
	node *node
	// file is nil without Options.IdentityFile.
	file *recordFile
	// logEnds is nil unless the node records its log end beside logEndFile.
	logEnds        *recordFile
	logEndFile     identityfile.Path
	unrecordedMark *unrecordedMark
	loadedLogEnd   storage.LogEnd
	// incarnationLock is held from the first recordNode. Only the writer of file sets it.
	incarnationLock *os.File
	// machine is the content as of this node's last update. updateMutex orders those.
	machine     atomic.Pointer[identity.Machine]
	updateMutex sync.Mutex
}

func (n *node) openIdentityStore() (err error) {
	n.identity = &identityStore{node: n}
	var machine identity.Machine
	if path := n.options.IdentityFile; path != "" {
		n.closeFunctions = append(n.closeFunctions, n.identity.releaseIncarnation)
		n.identity.file = n.newRecordFile(string(path))
		n.identity.openLogEnds(path)
		machine, err = path.LoadMachine()
	}
	n.identity.machine.Store(&machine)
	return err
}

func (s *identityStore) releaseIncarnation() error {
	if s.incarnationLock == nil {
		return nil
	}
	return s.incarnationLock.Close()
}

func (s *identityStore) getMachine() *identity.Machine { return s.machine.Load() }

func (s *identityStore) checkDirectory(id storage.DirectoryID, state raft.HardState) error {
	return s.getMachine().CheckDirectory(s.node.self.ID, id, state)
}

func (s *identityStore) checkJoin(offered, assigned raft.HistoryID) error {
	return s.getMachine().CheckJoin(s.node.self.ID, offered, assigned, s.node.options.Cluster.Incarnation)
}

func (s *identityStore) getStatus() *adminapi.IdentityStatus {
	machine := s.getMachine()
	return &adminapi.IdentityStatus{
		File: s.node.options.IdentityFile, IsBound: machine.IsBound(), Incarnation: machine.Incarnation, IsRemoved: machine.Nodes[s.node.self.ID].IsRemoved,
		LogEndError: s.describeLogEndFailure(),
	}
}

// updateMachine waits for the disk, so the event loop must not call it.
func (s *identityStore) updateMachine(update func(identity.Machine) (identity.Machine, error)) error {
	if s.file == nil {
		return nil
	}
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	machine, err := s.node.options.IdentityFile.UpdateMachine(update)
	if err == nil {
		s.machine.Store(&machine)
	}
	return err
}

// recordNode does not block. It never overwrites a contradiction, which a later fence may have stored meanwhile.
func (s *identityStore) recordNode(node identity.Node) {
	if s.file == nil {
		return
	}
	s.file.scheduleWrite(func() (err error) {
		if s.incarnationLock == nil {
			if s.incarnationLock, err = s.node.options.IdentityFile.HoldIncarnation(); err != nil {
				return err
			}
		}
		return s.updateMachine(func(machine identity.Machine) (identity.Machine, error) {
			if id := s.node.self.ID; machine.CheckHistory(id, node.History) == nil {
				machine = machine.RecordNode(id, node)
			}
			return machine, nil
		})
	})
}

func (b adminBackend) fetchHistory(ctx context.Context) (identity.History, error) {
	return fetchResult(ctx, b, func(done func(identity.History, error)) {
		own, _ := b.node.replica.DescribeIdentity()
		done(own.History, nil)
	})
}

// ActivateNode binds the machine to the incarnation before the node can vote in it.
func (b adminBackend) ActivateNode(ctx context.Context) error {
	n := b.node
	own, err := b.fetchHistory(ctx)
	if err == nil && !own.IsKnown && len(n.store.GetInitRecord()) > 0 {
		err = n.identity.updateMachine(func(machine identity.Machine) (identity.Machine, error) {
			return machine.BeginIncarnation(n.self.ID, own.Incarnation, n.store.GetDirectoryID(), true), machine.CheckInit(own.Incarnation)
		})
	}
	if err != nil {
		return err
	}
	return b.runOperation(ctx, n.replica.ActivateNode)
}

// FenceEpoch returns once the identity file lists the directory that the restore or recover has chosen.
func (b adminBackend) FenceEpoch(ctx context.Context, request replica.FenceRequest) error {
	n := b.node
	if err := b.admitFence(ctx, request); err != nil {
		return err
	}
	if err := b.runOperation(ctx, func(done func(error)) { n.replica.FenceEpoch(request, done) }); err != nil {
		return err
	}
	fenced, err := b.fetchHistory(ctx)
	if err == nil {
		err = n.identity.updateMachine(func(machine identity.Machine) (identity.Machine, error) {
			return machine.RecordNode(n.self.ID, identity.Node{History: fenced, DirectoryID: request.DirectoryID}), nil
		})
	}
	if err != nil {
		return err
	}
	return n.loop.Call(ctx, n.historyTracker.handleFence)
}

// admitFence refuses a fence for another incarnation than the machine's, unless a restore has assigned it to the empty node.
func (b adminBackend) admitFence(ctx context.Context, request replica.FenceRequest) error {
	n, offered := b.node, request.History.Origin
	own, err := b.fetchHistory(ctx)
	if machine := n.identity.getMachine(); err == nil && machine.GetHistory(n.self.ID).HasOtherIncarnation(own) {
		err = machine.CheckHistory(n.self.ID, own)
	}
	// The replica refuses a request for another directory.
	if err != nil || own.IsKnown || request.DirectoryID != n.store.GetDirectoryID() {
		return err
	}
	if err := n.identity.checkJoin(offered, own.Incarnation); err != nil {
		return err
	}
	return n.identity.updateMachine(func(machine identity.Machine) (identity.Machine, error) {
		return machine.BeginIncarnation(n.self.ID, offered, request.DirectoryID, offered != 0 && offered == own.Incarnation), nil
	})
}

// checkCommandIncarnation implements adminserver.Options.CheckIncarnation.
func (b adminBackend) checkCommandIncarnation(actual raft.HistoryID) error {
	expected := b.node.identity.getMachine().GetHistory(b.node.self.ID).Incarnation
	if incarnation := b.GetOrigin(); incarnation != nil {
		expected = *incarnation
	} else if expected == 0 {
		return nil
	}
	if actual != expected {
		return fmt.Errorf("the command's cluster file has incarnation %v, but the node has %v from another init or restore", actual, expected)
	}
	return nil
}
