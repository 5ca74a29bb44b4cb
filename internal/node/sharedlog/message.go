// Package sharedlog runs the shared log of a machine on real processes: Server drives package service in the
// machine service, and Client implements storage.Service in a node.
package sharedlog

import (
	"errors"
	"fmt"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	// kindLog tells a node the reference of a log, and passes the service's signal.
	kindLog servicelink.Kind = 16 + iota
	// kindGrant passes the terms of a grant, its segment and the node's signal.
	kindGrant
	// kindOnlyLog repeats the payload of kindLog once the node's directory names no other log.
	kindOnlyLog
	// kindBusy and kindNotBusy tell a node the new value of pacer.isBusy.
	kindBusy
	kindNotBusy
	// kindAlarm passes the service's commitAlarm.
	kindAlarm
	// kindIdentityFile tells the service the path of the node's identity file, before any grant.
	kindIdentityFile
	// kindLeaderCPUs holds an argument of affinity.ParseList.
	kindLeaderCPUs
)

var referenceFields = wire.TaggedFields[storage.SharedLogReference]{
	wire.NewUintField(1, math.MaxUint64, func(r *storage.SharedLogReference) *uint64 { return &r.ID }),
	wire.NewUintField(2, math.MaxUint64, func(r *storage.SharedLogReference) *uint64 { return &r.Fingerprint }),
	wire.NewStringField(3, func(r *storage.SharedLogReference) *string { return &r.Path }),
}

func encodeReference(reference storage.SharedLogReference) []byte {
	return referenceFields.AppendFields(nil, &reference)
}

func decodeReference(payload []byte) (reference storage.SharedLogReference, err error) {
	reader := wire.NewReader(payload)
	referenceFields.ReadFields(&reader, &reference)
	return reference, reader.Finish()
}

// signal is a nonblocking eventfd that wakes one event loop.
type signal int

// watchSignal returns the file of a new signal that makes loop call onSignal.
func watchSignal(loop *eventloop.Loop, onSignal func()) (*os.File, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	// NewFile would add a nonblocking descriptor to the runtime's poller, and each signal would wake a second thread.
	file := os.NewFile(uintptr(fd), "signal")
	err = errors.Join(unix.SetNonblock(fd, true), loop.WatchSignals(fd, onSignal))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// receiveSignal duplicates the last of the fileCount files of message.
func receiveSignal(message servicelink.Message, fileCount int) (signal, error) {
	if len(message.Files) != fileCount {
		return 0, fmt.Errorf("a message of kind %d has %d files, expected %d", message.Kind, len(message.Files), fileCount)
	}
	fd, err := unix.FcntlInt(message.Files[fileCount-1].Fd(), unix.F_DUPFD_CLOEXEC, 0)
	return signal(fd), os.NewSyscallError("fcntl", err)
}

// raiseSignal fails only after 2^64 calls.
func (s signal) raiseSignal() {
	counter := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(s), uintptr(unsafe.Pointer(&counter)), unsafe.Sizeof(counter))
}

func (s signal) closeSignal() { _ = unix.Close(int(s)) }
