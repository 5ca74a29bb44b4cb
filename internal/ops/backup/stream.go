package backup

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

const chunkSize = 256 << 10

// pipeOutput passes what write produces to consume.
func pipeOutput(write func(io.Writer) error, consume func(io.Reader) error) error {
	reader, writer := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		writer.CloseWithError(write(writer))
	}()
	err := consume(reader)
	reader.Close()
	<-done
	return err
}

// streamState passes state to consume as a shard file.
func streamState(state *kv.State, header shardfile.Header, consume func(io.Reader) error) error {
	return pipeOutput(func(output io.Writer) error { return writeState(output, state, header) }, consume)
}

// streamRaisedFile passes a shard file to consume, so that the restored shard stamps its entries after the backup's cut.
func (b *Backup) streamRaisedFile(file io.Reader, consume func(io.Reader) error) error {
	if b.Manifest.CutTimestamp == 0 {
		return consume(file)
	}
	reader, err := shardfile.NewReader(file)
	if err != nil {
		return err
	}
	isFirst := true
	readChunk := func() ([]byte, error) {
		chunk, err := reader.ReadChunk()
		if err != nil || !isFirst {
			return chunk, err
		}
		isFirst = false
		return kv.RaiseSnapshotTimestamp(chunk, b.Manifest.CutTimestamp)
	}
	return pipeOutput(func(output io.Writer) error { return shardfile.WriteChunks(output, reader.Header, readChunk) }, consume)
}

// newChunkReader returns a function that returns the next chunk of snapshot, or io.EOF. Each call overwrites the previous result.
func newChunkReader(snapshot *kv.Snapshot) func() ([]byte, error) {
	var chunk []byte
	isLast := false
	return func() ([]byte, error) {
		if isLast {
			return nil, io.EOF
		}
		for chunk = chunk[:0]; !isLast && len(chunk) < chunkSize; {
			chunk, isLast = snapshot.AppendChunk(chunk)
		}
		return chunk, nil
	}
}

func writeState(output io.Writer, state *kv.State, header shardfile.Header) error {
	snapshot := state.BeginSnapshot()
	defer snapshot.Close()
	return shardfile.WriteChunks(output, header, newChunkReader(snapshot))
}

// VisitStateChunks visits a snapshot of state. A chunk is valid only during the call.
func VisitStateChunks(ctx context.Context, state *kv.State, visit func(chunk []byte) error) error {
	snapshot := state.BeginSnapshot()
	defer snapshot.Close()
	for readChunk := newChunkReader(snapshot); ; {
		chunk, err := readChunk()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err := cmp.Or(context.Cause(ctx), visit(chunk)); err != nil {
			return err
		}
	}
}
