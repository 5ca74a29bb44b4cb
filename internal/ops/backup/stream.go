package backup

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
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

// NewState returns an empty state that keeps its sealed request IDs in unlinked files in directory, or else in that for temporary files.
func NewState(directory string) *kv.State {
	return kv.NewScratchState(func() (idfile.ScratchFile, error) { return vfs.CreateUnlinkedFile(directory) })
}

// newChunkReader returns a function that returns the next chunk of reader, or io.EOF. Each call overwrites the previous result.
func newChunkReader(reader kv.StateReader) func() ([]byte, error) {
	var chunk []byte
	return func() (_ []byte, err error) {
		chunk, err = reader.ReadChunk(chunk)
		return chunk, err
	}
}

func writeState(output io.Writer, state *kv.State, header shardfile.Header) error {
	snapshot := state.OpenReader(chunkSize)
	defer snapshot.Close()
	return shardfile.WriteChunks(output, header, newChunkReader(snapshot))
}

// VisitStateChunks visits a snapshot of state. A chunk is valid only during the call.
func VisitStateChunks(ctx context.Context, state *kv.State, visit func(chunk []byte) error) error {
	snapshot := state.OpenReader(chunkSize)
	defer snapshot.Close()
	for readChunk := newChunkReader(snapshot); ; {
		chunk, err := readChunk()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err = cmp.Or(err, context.Cause(ctx)); err == nil {
			err = visit(chunk)
		}
		if err != nil {
			return err
		}
	}
}
