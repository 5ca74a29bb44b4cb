package detour

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// maxTargetsAge is the time for which a Relay uses one result of LoadCluster.
const maxTargetsAge = time.Second

// refusedCode begins the reply to CLIENT TUNNEL if the target's host has answered, but nothing listens there.
const refusedCode = "REFUSED "

// Relay serves the tunnels of other gateways. It is safe for concurrent use.
type Relay struct {
	DialDirect respconn.DialFunc
	// LoadCluster gives the targets, which are the client ports of the nodes and the gateways. It may block.
	LoadCluster    func() (*topology.Cluster, error)
	MaxTunnelCount int

	tunnelCount atomic.Int64
	mutex       sync.Mutex // guards the following fields
	targets     map[string]bool
	loadTime    time.Time
}

// CountTunnels includes those that are being opened.
func (r *Relay) CountTunnels() int { return int(r.tunnelCount.Load()) }

// ServeTunnel sends earlierReplies and the reply to CLIENT TUNNEL on fd, and then joins that to address until ctx is done.
// It takes the ownership of fd.
func (r *Relay) ServeTunnel(ctx context.Context, fd int, earlierReplies []byte, address string) {
	defer r.tunnelCount.Add(-1)
	client := os.NewFile(uintptr(fd), "tunnel")
	defer client.Close()
	defer context.AfterFunc(ctx, func() { client.Close() })()
	target, err := r.dialTarget(ctx, address, r.tunnelCount.Add(1))
	// After a failed write, the client's stream has ended.
	if err != nil {
		code := "ERR "
		if errors.Is(err, syscall.ECONNREFUSED) {
			code = refusedCode
		}
		_, _ = client.Write(resp.AppendError(earlierReplies, code+err.Error()))
		return
	}
	_, _ = client.Write(resp.AppendSimpleString(earlierReplies, "OK"))
	joinStreams(ctx, client, target)
}

func (r *Relay) dialTarget(ctx context.Context, address string, tunnelCount int64) (io.ReadWriteCloser, error) {
	if tunnelCount > int64(r.MaxTunnelCount) {
		return nil, fmt.Errorf("this gateway has its maximum of %d tunnels", r.MaxTunnelCount)
	}
	if err := r.checkTarget(address); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	target, err := r.DialDirect(ctx, address)
	if socket, isTCP := target.(interface{ SetLinger(seconds int) error }); isTCP {
		err = socket.SetLinger(0) // Otherwise the kernel would retransmit abandoned writes for minutes.
	}
	return target, err
}

func (r *Relay) checkTarget(address string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.loadTime) >= maxTargetsAge {
		cluster, err := r.LoadCluster()
		if err != nil {
			return err
		}
		r.targets, r.loadTime = map[string]bool{}, time.Now()
		for _, node := range cluster.Nodes {
			r.targets[node.GetClientAddress()] = true
			if gateway, found := cluster.FindGatewayAddress(node.Machine); found {
				r.targets[gateway] = true
			}
		}
	}
	if !r.targets[address] {
		return fmt.Errorf("address %.100q of CLIENT TUNNEL must be the client address of a node or a gateway of this cluster", address)
	}
	return nil
}
