package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

type feedOutputKind int

const (
	// outputImmediate has no buffer between the command and its consumer: /dev/null, or a writer of this process.
	outputImmediate feedOutputKind = iota
	outputRegularFile
	outputPipe
	outputUnixSocket
	// outputUnconfirmable, such as a terminal or a TCP socket, does not report what its consumer has read.
	outputUnconfirmable
)

var (
	errOutputClosed        = errors.New("the consumer has closed the output before it read every record; the checkpoint precedes those records")
	errOutputUnconfirmable = errors.New("--checkpoint needs a file, a pipe or a Unix socket as the standard output, " +
		"because a terminal or a network socket does not report which records were read")
)

// feedOutput counts the bytes that were written to the output of leasekv feed, and those that its consumer has received.
type feedOutput struct {
	writer io.Writer
	// file is nil for outputImmediate.
	file        *os.File
	kind        feedOutputKind
	writtenSize int64
	// syncErr is permanent, because a later fsync can succeed without the pages that the failed one has dropped.
	syncErr error
}

func openFeedOutput(writer io.Writer) (*feedOutput, error) {
	file, isFile := writer.(*os.File)
	if !isFile {
		return &feedOutput{writer: writer}, nil
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	output := &feedOutput{writer: writer, file: file, kind: outputUnconfirmable}
	switch info.Mode().Type() {
	case 0:
		output.kind = outputRegularFile
		return output, output.endPartialLine(info.Size())
	case fs.ModeNamedPipe:
		output.kind = outputPipe
	case fs.ModeSocket:
		if domain, err := unix.GetsockoptInt(int(file.Fd()), unix.SOL_SOCKET, unix.SO_DOMAIN); err == nil && domain == unix.AF_UNIX {
			output.kind = outputUnixSocket
		}
	default:
		if null, err := os.Stat(os.DevNull); err == nil && os.SameFile(info, null) {
			return &feedOutput{writer: writer}, nil
		}
	}
	return output, nil
}

// endPartialLine keeps the first record out of a line that a crash or a full disk has left incomplete.
func (o *feedOutput) endPartialLine(fileSize int64) error {
	if fileSize == 0 {
		return nil
	}
	// The shell opens the output only for writing, and a service manager can pass one that this user may not open.
	readable, err := os.Open(fmt.Sprint("/proc/self/fd/", o.file.Fd()))
	if errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	defer readable.Close()
	var lastByte [1]byte
	if _, err = readable.ReadAt(lastByte[:], fileSize-1); err == nil && lastByte[0] != '\n' {
		_, err = o.file.WriteString("\n")
	}
	return err
}

func (o *feedOutput) writeLines(lines []byte) error {
	size, err := o.writer.Write(lines)
	o.writtenSize += int64(size)
	return err
}

// confirmDelivery returns a lower bound of the written bytes that are durable in a file, or that the consumer has read.
// The bound also holds with errOutputClosed, which means that it will not rise.
func (o *feedOutput) confirmDelivery() (deliveredSize int64, err error) {
	switch o.kind {
	case outputRegularFile:
		if o.syncErr == nil {
			o.syncErr = o.file.Sync()
		}
		if o.syncErr != nil {
			return 0, o.syncErr
		}
	case outputPipe:
		// A pipe keeps its unread bytes after the close, so their number is final if the close precedes the query.
		closeErr := o.checkConsumer()
		unreadSize, err := unix.IoctlGetUint32(int(o.file.Fd()), unix.TIOCINQ) // FIONREAD.
		if err != nil {
			return 0, fmt.Errorf("cannot count the unread bytes of the output: %w", err)
		} else if unreadSize > 0 {
			return max(o.writtenSize-int64(unreadSize), 0), closeErr
		}
	case outputUnixSocket:
		// The count includes the kernel's overhead. A close discards the unread bytes, so it must be ruled out after the query.
		unreadSize, err := unix.IoctlGetUint32(int(o.file.Fd()), unix.SIOCOUTQ)
		if err = errors.Join(err, o.checkConsumer()); err != nil {
			return 0, err
		}
		return max(o.writtenSize-int64(unreadSize), 0), nil
	case outputUnconfirmable:
		return 0, nil
	case outputImmediate:
	}
	return o.writtenSize, nil
}

// checkConsumer returns errOutputClosed if the other end of a pipe or socket is closed.
func (o *feedOutput) checkConsumer() error {
	descriptors := []unix.PollFd{{Fd: int32(o.file.Fd())}}
	for {
		switch _, err := unix.Poll(descriptors, 0); {
		case errors.Is(err, unix.EINTR):
		case err == nil && descriptors[0].Revents != 0:
			return errOutputClosed
		default:
			return err
		}
	}
}
