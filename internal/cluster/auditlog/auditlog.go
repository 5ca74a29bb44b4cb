// Package auditlog records operators' commands and refused requests. A record is one line of the process's log,
// which the supervisor moves to the machine's audit files (journal/audit-log.md).
package auditlog

import (
	"bytes"
	"log/slog"
	"strings"
	"sync"
	"time"
)

const (
	// CommandHeader holds, in URL encoding, the command line that has caused an HTTP request.
	CommandHeader = "Leasekv-Command"
	// MaxRefusalCount bounds the refusals of one user that a Log describes in each RefusalInterval. It counts the others.
	MaxRefusalCount = 100
	RefusalInterval = 10 * time.Second
	// MaxTextSize bounds each field, and MaxLineSize a record in which every byte needs an escape.
	MaxTextSize = 512
	MaxLineSize = 16 << 10

	commandMessage, refusalMessage = "audit-command", "audit-refusal"
)

// Request describes a request without its keys, values and secrets.
type Request struct {
	// User is empty if it is unknown. It is "GATEWAY_USER/USER" if only a gateway outside the cluster vouches for it.
	User    string
	Address string
	// Name is a command of the client port, or an HTTP method and path.
	Name string
	// CommandLine is what the sender states in CommandHeader.
	CommandLine string
}

// Log is safe for concurrent use. It blocks only if its logger does.
type Log struct {
	logger *slog.Logger

	mutex sync.Mutex
	// refusalCounts is indexed by the authenticated user, and covers the current interval.
	refusalCounts map[string]int
}

// NewLog returns a Log that writes to logger, which must have slog's text format.
func NewLog(logger *slog.Logger) *Log { return &Log{logger: logger, refusalCounts: map[string]int{}} }

// RecordCommand records an operator's request before it executes.
func (l *Log) RecordCommand(request Request) {
	l.logger.Info(commandMessage, request.listAttributes()...)
}

// RecordRefusal has a limit for each user, so that one user's flood hides no other's requests.
func (l *Log) RecordRefusal(request Request, cause string) {
	if user, _, _ := strings.Cut(request.User, "/"); l.countRefusal(user) <= MaxRefusalCount {
		l.logger.Warn(refusalMessage, append(request.listAttributes(), "cause", TruncateText(cause))...)
	}
}

func (l *Log) countRefusal(user string) (refusalCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.refusalCounts) == 0 {
		time.AfterFunc(RefusalInterval, l.endInterval)
	}
	l.refusalCounts[user]++
	return l.refusalCounts[user]
}

func (l *Log) endInterval() {
	l.mutex.Lock()
	counts := l.refusalCounts
	l.refusalCounts = map[string]int{}
	l.mutex.Unlock()
	for user, count := range counts {
		if count > MaxRefusalCount {
			l.logger.Warn(refusalMessage, "user", user, "omitted_count", count-MaxRefusalCount)
		}
	}
}

func (r Request) listAttributes() []any {
	attributes := []any{"user", TruncateText(r.User), "address", r.Address, "request", TruncateText(r.Name)}
	if r.CommandLine != "" {
		attributes = append(attributes, "command_line", TruncateText(r.CommandLine))
	}
	return attributes
}

// TruncateText returns at most MaxTextSize bytes.
func TruncateText(text string) string {
	if len(text) > MaxTextSize {
		return text[:MaxTextSize-len("...")] + "..."
	}
	return text
}

// FindFileName returns the name of the file for a complete line of a log, or "" if the line is no record.
// Refusals have their own file, so that their rotation deletes no command.
func FindFileName(line []byte) string {
	_, rest, _ := bytes.Cut(line, []byte(" msg="))
	message, _, _ := bytes.Cut(rest, []byte(" "))
	if bytes.HasPrefix(line, []byte("time=")) && (string(message) == commandMessage || string(message) == refusalMessage) {
		return string(message) + "s.log"
	}
	return ""
}
