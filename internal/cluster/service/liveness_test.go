package service

import (
	"crypto/rand"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

func TestLivenessDistinguishesMissingWorkingAndBlockedService(t *testing.T) {
	var liveness Liveness
	machine := Machine{RunID: rand.Text()}
	require.ErrorIs(t, machine.CheckLiveness("test"), syscall.ECONNREFUSED)
	responder, err := liveness.StartResponder(machine, "test")
	require.NoError(t, err)
	defer responder.Close()
	require.Eventually(t, func() bool { return machine.CheckLiveness("test") == nil }, time.Minute, time.Millisecond)
	loop, err := eventloop.New()
	require.NoError(t, err)
	defer loop.Close()
	liveness.AddLoop(loop)
	err = machine.CheckLiveness("test")
	require.Error(t, err)
	require.NotErrorIs(t, err, syscall.ECONNREFUSED)
}
