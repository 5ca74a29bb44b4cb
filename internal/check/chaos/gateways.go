package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// gatewayPool is a plain client that never resends. Half of its connections have a CLIENT TIMEOUT. It keeps enough idle connections to spread calls over the gateways.
type gatewayPool struct {
	session   *session
	callCount atomic.Int64
	mutex     sync.Mutex
	idle      []*respconn.Conn
}

// takeConnection returns the longest idle connection, or a new one to a random gateway.
func (p *gatewayPool) takeConnection() (connection *respconn.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cluster := p.session.local.Topology
	if len(p.idle) > 2*len(cluster.Machines) {
		connection, p.idle = p.idle[0], p.idle[1:]
		return connection
	}
	address, _ := cluster.FindGatewayAddress(cluster.Machines[rand.IntN(len(cluster.Machines))].Name)
	connection = &respconn.Conn{Address: address, Dial: respconn.NewSecureDialer(respconn.DialTCP, adminclient.GetCredentialSource(cluster))}
	if !p.session.isPlanned && rand.IntN(2) == 0 {
		connection.Dial = addClientTimeout(connection.Dial, p.session.scaleTimeout(0.2))
	}
	return connection
}

func addClientTimeout(dial respconn.DialFunc, timeout time.Duration) respconn.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		connection := respconn.Conn{Address: address, Dial: dial}
		defer connection.Close()
		reply, err := connection.Execute(ctx, "CLIENT", "TIMEOUT", strconv.FormatInt(timeout.Milliseconds(), 10))
		if err != nil || reply.Kind == resp.KindError || !connection.IsOpen() {
			return nil, cmp.Or(err, fmt.Errorf("the reply to CLIENT TIMEOUT is %q", reply.Bytes))
		}
		return connection.DetachSocket(), nil
	}
}

// runCall returns the errors of client.Execute.
func (p *gatewayPool) runCall(ctx context.Context, call func(context.Context, *respconn.Conn) (resp.Reply, error)) (resp.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, p.session.scaleTimeout(2))
	defer cancel()
	connection := p.takeConnection()
	if err := connection.Connect(ctx); err != nil {
		return resp.Reply{}, errors.Join(client.ErrNotExecuted, err)
	}
	reply, err := call(ctx, connection)
	if err != nil {
		if connection.Close(); !errors.Is(err, client.ErrNotExecuted) {
			err = errors.Join(client.ErrUnknownOutcome, err)
		}
		return resp.Reply{}, err
	}
	reply.Bytes = append([]byte(nil), reply.Bytes...)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idle = append(p.idle, connection); reply.Kind != resp.KindError {
		return reply, nil
	}
	err = &client.ServerError{Message: string(reply.Bytes)}
	if class := routing.ClassifyError(reply.Bytes); class == routing.Refused {
		err = errors.Join(client.ErrNotExecuted, err)
	} else if class == routing.Uncertain {
		err = errors.Join(client.ErrUnknownOutcome, err)
	}
	return resp.Reply{}, err
}

func (p *gatewayPool) closeConnections() {
	for _, connection := range p.idle {
		connection.Close()
	}
}

// startGatewayFaults kills, pauses and cuts off the gateways in turn, until stop is called.
func (s *session) startGatewayFaults(ctx context.Context) (stop func()) {
	kinds := []faultapi.GatewayFaults{{IsKilled: true}, {IsPaused: true}, {IsCut: true}}
	injector, machines := s.local.Faults, s.local.Topology.GetMachineNames()
	runContext, cancel := context.WithCancel(ctx)
	var done sync.WaitGroup
	done.Go(func() {
		faultCount, lastErr := 0, errors.New("no fault was injected into a gateway")
		for ; runContext.Err() == nil; clock.SleepUntilDone(runContext, s.scaleTimeout(0.2)) {
			setFaults := func(kind faultapi.GatewayFaults) error {
				return injector.ChangeGateways(ctx, []string{machines[faultCount%len(machines)]}, func(faults *faultapi.GatewayFaults) {
					kind.CutMachines = faults.CutMachines // They belong to the scenario.
					*faults = kind
				})
			}
			// These fail while a scenario has stopped the supervisor.
			lastErr = setFaults(kinds[faultCount%len(kinds)])
			clock.SleepUntilDone(runContext, s.scaleTimeout(0.2))
			if lastErr = errors.Join(lastErr, setFaults(faultapi.GatewayFaults{})); lastErr == nil {
				faultCount++
			}
		}
		if faultCount == 0 {
			s.recordError(lastErr)
		}
	})
	return func() {
		cancel()
		done.Wait()
	}
}
