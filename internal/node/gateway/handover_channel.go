package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
)

const (
	// handoverVersion is the only byte that a successor sends. Each message that it gets is the size of a
	// connection's state in 4 bytes, with the socket attached, and then that state. The first has the listener and the scripts.
	handoverVersion    = 1
	handoverHeaderSize = 4
)

// handoverChannel connects a gateway to its successor.
type handoverChannel struct{ *net.UnixConn }

func (c handoverChannel) requestListener() (fd int, err error) {
	if _, err := c.Write([]byte{handoverVersion}); err != nil {
		return -1, err
	}
	// There is no timeout, because a paused predecessor gives up its listener whenever it resumes.
	fd, scripts, err := c.receiveSocket()
	server.AdoptScripts(scripts)
	return fd, err
}

func (c handoverChannel) waitForRequest() error {
	if err := errors.Join(servicelink.CheckUser(c.UnixConn), c.SetReadDeadline(time.Now().Add(handoverTimeout))); err != nil {
		return err
	}
	var version [1]byte
	_, err := io.ReadFull(c, version[:])
	if err == nil && version[0] != handoverVersion {
		return fmt.Errorf("the handover version is %d, expected %d", version[0], handoverVersion)
	}
	return err
}

// sendSocket closes fd.
func (c handoverChannel) sendSocket(fd int, state []byte) error {
	defer unix.Close(fd)
	_, _, err := c.WriteMsgUnix(binary.LittleEndian.AppendUint32(nil, uint32(len(state))), unix.UnixRights(fd), nil)
	if err == nil {
		_, err = c.Write(state)
	}
	return err
}

func (c handoverChannel) receiveSocket() (fd int, state []byte, err error) {
	header, control := make([]byte, handoverHeaderSize), make([]byte, unix.CmsgSpace(4))
	headerSize, controlSize, _, _, err := c.ReadMsgUnix(header, control)
	if err != nil {
		return -1, nil, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlSize])
	if err != nil || len(messages) != 1 || headerSize != len(header) {
		return -1, nil, errors.New("a message arrived without its socket: check RLIMIT_NOFILE")
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return -1, nil, err
	}
	state = make([]byte, binary.LittleEndian.Uint32(header))
	if _, err := io.ReadFull(c, state); err != nil {
		return -1, nil, errors.Join(err, unix.Close(descriptors[0]))
	}
	return descriptors[0], state, nil
}
