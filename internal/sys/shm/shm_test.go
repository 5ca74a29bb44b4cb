package shm

import (
	"bytes"
	"crypto/rand"
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRingDeliversRecordsInOrderAcrossWraps(t *testing.T) {
	const recordCount = 20_000
	ring := NewRing(make([]byte, RingHeaderSize+256))
	makeRecord := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, index*7%(ring.GetMaxRecordSize()+1)) }
	go func() {
		for index := range recordCount {
			for record := makeRecord(index); !ring.Push(record[:len(record)/2], record[len(record)/2:]); {
				runtime.Gosched()
			}
		}
	}()
	for index, callCount := 0, 0; index < recordCount; runtime.Gosched() {
		require.NoError(t, ring.Consume(func(record []byte) bool {
			require.Equal(t, makeRecord(index), record)
			if callCount++; callCount%5 == 0 {
				return false
			}
			index++
			return true
		}))
	}
	require.True(t, ring.IsEmpty())
}

func TestRingReportsDamage(t *testing.T) {
	for _, offset := range []int{3, RingHeaderSize + 3} {
		memory := make([]byte, RingHeaderSize+256)
		ring := NewRing(memory)
		require.True(t, ring.Push([]byte("record")))
		memory[offset] ^= 1
		require.Error(t, ring.Consume(func([]byte) bool { return true }))
	}
}

func TestConnSharesSegmentAndEvent(t *testing.T) {
	address := "@leasekv-test-" + rand.Text()
	listener, err := Listen(address)
	require.NoError(t, err)
	defer listener.Close()
	sender, err := Dial(address)
	require.NoError(t, err)
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	segment, err := CreateSegment("test", 4096)
	require.NoError(t, err)
	defer segment.Close()
	event, err := NewEvent()
	require.NoError(t, err)
	defer event.Close()

	require.NoError(t, sender.Send([]byte("hello"), segment.Descriptor, int(event)))
	message, descriptors, err := receiver.Receive()
	require.NoError(t, err)
	require.Equal(t, "hello", string(message))
	mapped, err := MapSegment(descriptors[0], ReadOnly)
	require.NoError(t, err)
	defer mapped.Close()
	defer Event(descriptors[1]).Close()
	segment.Bytes[4095] = 7
	require.Equal(t, segment.Bytes, mapped.Bytes)
	for expectedCount, change := range []func(){event.Clear, event.Signal} {
		change()
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptors[1]), Events: unix.POLLIN}}, 0)
		require.NoError(t, err)
		require.Equal(t, expectedCount, readyCount)
	}

	require.NoError(t, sender.Send([]byte("no descriptors")))
	sender.Close()
	_, descriptors, err = receiver.Receive()
	require.NoError(t, err)
	require.Empty(t, descriptors)
	_, _, err = receiver.Receive()
	require.ErrorIs(t, err, io.EOF)
}
