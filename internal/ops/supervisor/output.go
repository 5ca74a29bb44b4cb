package supervisor

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/auditlog"
)

// ErrorPrefix starts each line of the error that ends a leasekv process.
const ErrorPrefix = "leasekv: "

// maxLogSize is the size at which a node's log replaces its predecessor.
const maxLogSize = 4 << 20

// maxAuditFileSize is the same for a file of the audit log.
const maxAuditFileSize = 64 << 20

// auditMutex keeps the outputs of two processes from rotating one audit file twice.
var auditMutex sync.Mutex

// auditWriter appends the lines that are audit records to their files in this directory, and drops other lines.
type auditWriter string

func (w auditWriter) Write(line []byte) (int, error) {
	w.storeRecord(line)
	return len(line), nil
}

func (w auditWriter) storeRecord(line []byte) (isStored bool) {
	name := auditlog.FindFileName(line)
	if name == "" {
		return false
	}
	auditMutex.Lock()
	defer auditMutex.Unlock()
	return appendToLog(filepath.Join(string(w), name), line, maxAuditFileSize) == nil
}

// copyOutput appends a node's output to the log at logPath until the node exits, and returns the
// first line that states a fatal error. That line is kept in memory, because the error may be a
// full disk. Output that cannot be written is dropped. Audit records go to their own files beside logPath.
func copyOutput(output io.Reader, logPath string) (cause string) {
	reader := bufio.NewReaderSize(output, auditlog.MaxLineSize)
	var pending []byte
	for isLineStart := true; ; {
		line, err := reader.ReadSlice('\n')
		if cause == "" {
			cause = parseCause(line)
		}
		if !isLineStart || err != nil || !auditWriter(filepath.Dir(logPath)).storeRecord(line) {
			pending = append(pending, line...)
		}
		isLineStart = err == nil
		if len(pending) > 0 && (reader.Buffered() == 0 || len(pending) >= reader.Size()) {
			_ = appendToLog(logPath, pending, maxLogSize)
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
func appendToLog(path string, data []byte, maxSize int64) error {
	if info, err := os.Stat(path); err == nil && info.Size() >= maxSize {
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
