package topology

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
)

// MaxFileSize bounds a cluster file, in bytes.
const MaxFileSize = 16 << 20

// LoadCluster reads and validates the cluster file at path.
func LoadCluster(path string) (*Cluster, error) {
	data, err := textfile.ReadFile(path, MaxFileSize)
	if err != nil {
		return nil, fmt.Errorf("cluster file: %w", err)
	}
	cluster, err := ParseCluster(data)
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	if cluster.IsSecured() {
		cluster.BaseDirectory, err = filepath.Abs(filepath.Dir(path))
	}
	return cluster, err
}

// ParseCluster validates the content of a cluster file. An error names the line, the key and the value.
func ParseCluster(data []byte) (*Cluster, error) {
	if len(data) > MaxFileSize {
		return nil, fmt.Errorf("size exceeds the limit of %d bytes", MaxFileSize)
	}
	data = textfile.TrimByteOrderMark(data)
	file := newClusterFile(raft.NewDefaultTiming())
	file.Timing.HeartbeatInterval, file.Timing.MaxClockPause = nil, nil // Their defaults depend on election_timeout.
	if err := textfile.DecodeTOML(data, &file); err != nil {
		return nil, describeDecodeError(data, err)
	}
	cluster, err := file.buildCluster()
	if invalid, ok := errors.AsType[*valueError](err); ok {
		return nil, locateValueError(data, invalid)
	}
	return cluster, err
}

func describeDecodeError(data []byte, err error) error {
	if missing, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := missing.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %q in %#q", line, strings.Join(first.Key(), "."), getLine(data, line))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return fmt.Errorf("line %d: %#q: %s", line, getLine(data, line), describeTypeMismatch(err.Error()))
	}
	return err
}

var typeMismatchPattern = regexp.MustCompile(`cannot decode TOML .* of type (string|int|uint|float|bool)`)

// describeTypeMismatch replaces the decoder's message if it names a field of the Go schema.
func describeTypeMismatch(message string) string {
	match := typeMismatchPattern.FindStringSubmatch(message)
	switch {
	case match == nil:
		return message
	case match[1] == "string":
		return `the value must be a string in quotes; a duration also needs a unit, such as "10s"`
	case match[1] == "bool":
		return "the value must be true or false, without quotes"
	case match[1] == "float":
		return "the value must be a number, without quotes"
	}
	return "the value must be an integer, without quotes"
}

// getLine returns the start of the line with the given 1-based number.
func getLine(data []byte, number int) []byte {
	const maxLength = 160
	for line := range bytes.Lines(data) {
		if number--; number == 0 {
			line = bytes.TrimSpace(line)
			return line[:min(len(line), maxLength)]
		}
	}
	return nil
}
