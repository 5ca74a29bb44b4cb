package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// documentKey is the only key of the configuration group, whose nodes have no client port.
var documentKey = []byte("configuration")

// storedDocument is the value of documentKey, which is nil before the first write.
type storedDocument struct {
	encoded             []byte
	isLeader, hasLeader bool
}

type readCallback func(error)

func (c readCallback) CompleteRead(err error) { c(err) }

type writeCallback func(*kv.Result, error)

func (writeCallback) PrepareApply() {}

func (c writeCallback) CompleteWrite(result *kv.Result, err error) { c(result, err) }

func (h *documentHolder) readStoredDocument(ctx context.Context, isConfirmed bool) (storedDocument, error) {
	return fetchResult(ctx, adminBackend{h.node}, func(done func(storedDocument, error)) {
		replica := h.node.replica
		finishRead := func(isLeader bool) {
			value, _ := replica.GetState().GetValue(documentKey)
			done(storedDocument{bytes.Clone(value), isLeader, replica.GetRoute().Leader != raft.None}, nil)
		}
		if !replica.IsLoaded() {
			done(storedDocument{}, nil)
		} else if !isConfirmed {
			finishRead(replica.IsLeader())
		} else if replica.WaitForQuorumRead(readCallback(func(err error) { finishRead(err == nil) })) != nil {
			finishRead(false)
		}
	})
}

// loadStoredDocument makes the holder at least as new as the replica.
func (h *documentHolder) loadStoredDocument(ctx context.Context, isConfirmed bool) (storedDocument, error) {
	stored, err := h.readStoredDocument(ctx, isConfirmed)
	if err == nil && stored.encoded != nil {
		err = h.OfferDocument(ctx, adminapi.DocumentRequest{Document: stored.encoded})
	}
	stored.isLeader = stored.isLeader && h.getHeld().revision.Epoch == h.node.options.Document.Revision.Epoch
	return stored, err
}

// StoreDocument implements adminserver.ConfigurationBackend. The log entry compares the whole value, so the read needs no confirmation.
func (h *documentHolder) StoreDocument(ctx context.Context, request adminapi.DocumentRequest) error {
	if !h.node.isGroupNode() {
		return errors.New("the node is not in the configuration group")
	}
	next, err := h.decodeOwnDocument(request.Document)
	if err != nil {
		return err
	}
	stored, err := h.readStoredDocument(ctx, false)
	if err != nil {
		return err
	}
	previous := &configuration.Document{Revision: configuration.Revision{Epoch: h.node.options.Document.Revision.Epoch}}
	if stored.encoded != nil {
		if previous, err = configuration.DecodeDocument(stored.encoded); err != nil {
			return err
		}
	}
	if err := h.checkSuccessor(previous, next); err != nil {
		return err
	}
	if hasChanged, err := next.RestoreDroppedFields(previous); err != nil {
		return err
	} else if hasChanged {
		request.Document = configuration.EncodeDocument(next)
	}
	command := kv.Command{Op: kv.OpSet, Keys: [][]byte{documentKey}, Values: [][]byte{request.Document}, Condition: kv.ConditionIfAbsent}
	if stored.encoded != nil {
		command.Condition, command.Expected = kv.ConditionIfEqual, stored.encoded
	}
	return adminBackend{h.node}.runOperation(ctx, func(done func(error)) {
		err := h.node.replica.ProposeCommand(kv.AppendCommand(nil, &command), writeCallback(func(result *kv.Result, err error) {
			if err == nil && result.Kind != kv.ResultOK {
				err = configuration.ErrConflict
			}
			done(err)
		}))
		if err != nil {
			done(err)
		}
	})
}

func (h *documentHolder) checkSuccessor(previous, next *configuration.Document) error {
	if held := h.getHeld().revision; previous.Revision.IsBefore(held) {
		return fmt.Errorf("the node stores revision %v, but has seen revision %v; if that lasts, see leasekv recover", previous.Revision, held)
	}
	if next.Users != previous.Users {
		if _, err := security.ParseUsers([]byte(next.Users)); err != nil {
			return fmt.Errorf("users: %w", err)
		}
	}
	return configuration.CheckSuccessor(previous.Revision, next)
}
