package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"unique"

	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
)

const (
	formatVersion = 1
	runFileName   = "run.json"
)

// ErrInvalidHistory is the class of the errors about the content of a history's files.
var ErrInvalidHistory = errors.New("invalid history")

func getOperationsPath(directory string, shard int) string {
	return filepath.Join(directory, fmt.Sprintf("operations-%d.jsonl.gz", shard))
}

// Recorder streams operations to disk, so its memory does not grow with the length of a run.
type Recorder struct {
	directory string
	writers   []*shardWriter
}

type shardWriter struct {
	mutex          sync.Mutex
	file           *os.File
	buffer         *bufio.Writer
	compressor     *gzip.Writer
	operationCount int
	err            error
}

// NewRecorder creates a history in directory. It fails if the directory holds one already.
func NewRecorder(directory string, shardCount int) (*Recorder, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	recorder := &Recorder{directory: directory}
	for shard := range shardCount {
		file, err := os.OpenFile(getOperationsPath(directory, shard), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if err != nil {
			return nil, errors.Join(err, recorder.Close())
		}
		writer := &shardWriter{file: file, buffer: bufio.NewWriterSize(file, 64<<10)}
		writer.compressor, _ = gzip.NewWriterLevel(writer.buffer, gzip.BestSpeed) // the level is valid
		// The first write allocates the compressor's tables, which must not delay the measured load.
		_, writer.err = writer.compressor.Write(nil)
		recorder.writers = append(recorder.writers, writer)
	}
	return recorder, nil
}

// Record appends an operation. It is safe for concurrent use. Finish reports write errors.
func (r *Recorder) Record(shard int, operation Operation) {
	writer := r.writers[shard]
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.err == nil {
		writer.err = json.NewEncoder(writer.compressor).Encode(&operation)
		writer.operationCount++
	}
}

// Finish closes the operation files and stores run.
func (r *Recorder) Finish(run *Run) error {
	if err := r.Close(); err != nil {
		return err
	}
	run.FormatVersion = formatVersion
	for shard, writer := range r.writers {
		run.Shards[shard].OperationCount = writer.operationCount
	}
	data, err := json.Marshal(run)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.directory, runFileName), data, 0o644)
}

// Close closes the operation files. Without Finish, the history is incomplete.
func (r *Recorder) Close() (err error) {
	for _, writer := range r.writers {
		err = errors.Join(err, writer.err, writer.compressor.Close(), writer.buffer.Flush(), writer.file.Close())
	}
	return err
}

func readRun(directory string) (*Run, error) {
	path := filepath.Join(directory, runFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	run, err := parseRun(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalidHistory, path, err)
	}
	return run, nil
}

func parseRun(data []byte) (*Run, error) {
	run := &Run{}
	if err := json.Unmarshal(textfile.TrimByteOrderMark(data), run); err != nil {
		return nil, err
	}
	isUnknownShard := func(shard int) bool { return shard < 0 || shard >= len(run.Shards) }
	switch {
	case run.FormatVersion != formatVersion:
		return nil, fmt.Errorf("format_version is %d, expected %d", run.FormatVersion, formatVersion)
	case len(run.Shards) == 0 || run.ElectionTimeout <= 0 || run.Duration <= 0 || run.Load == nil:
		return nil, errors.New("shards, election_timeout_ns, duration_ns and load are required")
	case slices.ContainsFunc(run.Faults, func(f Fault) bool { return slices.ContainsFunc(f.Shards, isUnknownShard) }):
		return nil, fmt.Errorf("a fault names a shard outside 0 to %d", len(run.Shards)-1)
	case slices.ContainsFunc(run.Exclusions, func(e Exclusion) bool { return isUnknownShard(e.Shard) || e.Promise != P4 && e.Promise != P6 }):
		return nil, fmt.Errorf("an exclusion names a shard outside 0 to %d, or a promise other than P4 and P6", len(run.Shards)-1)
	case slices.ContainsFunc(run.Expectations, func(e Expectation) bool { return e.Promise != P6 && e.Promise != Expectations }):
		return nil, fmt.Errorf("an expectation names a promise other than %s and %s", P6, Expectations)
	case slices.ContainsFunc(run.Failovers, func(row FailoverRow) bool { return len(row.Gaps) == 0 }):
		return nil, errors.New("a failover row has no trials")
	case run.Soak != nil && !run.Soak.isConsistent():
		return nil, errors.New("each series of the soak must have interval_count elements, and interval_ns must be positive")
	}
	return run, nil
}

func readOperations(directory string, shard, expectedCount int) ([]Operation, error) {
	path := getOperationsPath(directory, shard)
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var operations []Operation
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		operations, err = parseOperations(decompressor, expectedCount)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalidHistory, path, err)
	}
	return operations, nil
}

func parseOperations(source io.Reader, expectedCount int) ([]Operation, error) {
	var operations []Operation
	lines := bufio.NewScanner(source)
	for len(operations) <= expectedCount && lines.Scan() {
		var operation Operation
		err := json.Unmarshal(textfile.TrimByteOrderMark(lines.Bytes()), &operation)
		if err == nil {
			err = operation.validateFields()
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(operations)+1, err)
		}
		operation.Key = unique.Make(operation.Key).Value()
		operations = append(operations, operation)
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	if len(operations) != expectedCount {
		return nil, fmt.Errorf("read %d operations, but operation_count is %d", len(operations), expectedCount)
	}
	return operations, nil
}

func (o *Operation) validateFields() error {
	switch {
	case !slices.Contains([]Command{Get, Swap, CompareAndSwap, Create, Debit, Pay, Consume}, o.Command):
		return fmt.Errorf("unknown command %q", o.Command)
	case !slices.Contains([]Outcome{Answered, Refused, Unknown, Invalid}, o.Outcome):
		return fmt.Errorf("unknown outcome %q", o.Outcome)
	case o.Start < 0 || o.End < o.Start:
		return fmt.Errorf("start_ns %d must be from 0 to end_ns %d", o.Start, o.End)
	case (o.Command == Pay) != (o.Payment != nil):
		return fmt.Errorf("command is %q, and payment must be present only for %q", o.Command, Pay)
	case (o.Command == Consume) != (o.Record != nil):
		return fmt.Errorf("command is %q, and record must be present only for %q", o.Command, Consume)
	case o.Payment != nil:
		return o.Payment.Validate()
	}
	return nil
}
