package node

import (
	"context"
	"fmt"
	"io"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func (b adminBackend) ConfirmIndex(ctx context.Context) (raft.Index, error) {
	return fetchResult(ctx, b, b.node.replica.ConfirmIndex)
}

func (b adminBackend) RequestSnapshot(ctx context.Context, minIndex raft.Index) (raft.Index, error) {
	return fetchResult(ctx, b, func(done func(raft.Index, error)) { done(b.node.replica.RequestSnapshot(minIndex), nil) })
}

func (b adminBackend) GetInventory(ctx context.Context) (replica.Inventory, error) {
	return fetchResult(ctx, b, func(done func(replica.Inventory, error)) { done(b.node.network.getInventory()) })
}

func (b adminBackend) StartEpoch(ctx context.Context, start adminapi.EpochStart) error {
	disabledSlots, err := slot.ParseSet(start.DisabledSlots)
	if err != nil {
		return fmt.Errorf("disabled_slots: %w", err)
	}
	return b.runOperation(ctx, func(done func(error)) {
		done(b.node.replica.StartEpoch(start.Epoch, start.Members, start.Fenced, start.FeatureVersion, start.Dropped, disabledSlots...))
	})
}

// ExportSnapshot reads only a file, so the pace of the client affects nothing on the event loop.
func (b adminBackend) ExportSnapshot(request adminapi.ExportRequest, output io.Writer) (err error) {
	var reader interface {
		io.Closer
		GetMetadata() raft.SnapshotMetadata
		ReadChunk(buffer []byte) ([]byte, error)
	}
	if request.OmitsSealedIDs {
		reader, err = b.node.store.OpenSnapshot(request.Index)
	} else {
		reader, err = b.node.replica.OpenSnapshot(request.Index)
	}
	if err != nil {
		return err
	}
	defer reader.Close()
	var chunk []byte
	return shardfile.WriteChunks(output, shardfile.Header{Index: request.Index, LogTime: reader.GetMetadata().Time}, func() (_ []byte, err error) {
		chunk, err = reader.ReadChunk(chunk)
		return chunk, err
	})
}

func (b adminBackend) ImportSnapshot(ctx context.Context, start adminapi.EpochStart, input io.Reader) error {
	reader, err := shardfile.NewReader(input)
	if err != nil {
		return err
	}
	source, err := fetchResult(ctx, b, func(done func(*replica.Import, error)) {
		done(b.node.replica.BeginImport(start.Epoch, start.Members, start.Fenced, start.FeatureVersion, reader.Header.LogTime))
	})
	if err != nil {
		return err
	}
	defer source.Close()
	if err := reader.VisitChunks(source.AddChunk); err != nil {
		return err
	}
	if err := source.CommitSnapshot(); err != nil {
		return err
	}
	// The loop must have finished with source before it is closed.
	return b.runOperation(context.WithoutCancel(ctx), func(done func(error)) { done(b.node.replica.FinishImport(source)) })
}
