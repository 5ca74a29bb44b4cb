package supervisor

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
)

// ErrorPrefix starts each line of the error that ends a leasekv process.
const ErrorPrefix = "leasekv: "

// maxLogSize is the size at which a node's log replaces its predecessor.
const maxLogSize = 4 << 20

// copyOutput appends a node's output to the log at logPath until the node exits, and returns the
// first line that states a fatal error. That line is kept in memory, because the error may be a
// full disk. Output that cannot be written is dropped.
func copyOutput(output io.Reader, logPath string) (cause string) {
	reader := bufio.NewReader(output)
	var pending []byte
	for {
		line, err := reader.ReadSlice('\n')
		if cause == "" {
			cause = parseCause(line)
		}
		pending = append(pending, line...)
		if len(pending) > 0 && (reader.Buffered() == 0 || len(pending) >= reader.Size()) {
			_ = appendToLog(logPath, pending)
			pending = nil
		}
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return cause
		}
	}
}

func parseCause(line []byte) string {
	for _, prefix := range []string{ErrorPrefix, "panic: ", "fatal error: "} {
		if bytes.HasPrefix(line, []byte(prefix)) {
			return string(bytes.TrimSpace(bytes.TrimPrefix(line, []byte(ErrorPrefix))))
		}
	}
	return ""
}

// appendToLog opens the file for each call: nodes rarely log, and an idle one holds no descriptor.
func appendToLog(path string, data []byte) error {
	if info, err := os.Stat(path); err == nil && info.Size() >= maxLogSize {
		if err := os.Rename(path, path+".1"); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, fileMode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
