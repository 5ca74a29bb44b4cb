package clustersim

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/sim"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

const (
	staticKeyCount = 24
	staticPrefix   = "static:"
	chainPrefix    = "chain:"
)

// keyspace is the state of the checks of whole-cluster reads, which must find each slot while slots move.
type keyspace struct {
	// staticKeys exist from before the faults. Each value starts with its key.
	staticKeys []string
	// chainKeys are in different slots. One client sets each in turn to 1, then each to 2, and so on.
	chainKeys []string
	// chainLength is the number of those writes that were acknowledged.
	chainLength int
}

// getHashTag returns that of the sampled keys which were first in shard.
func (r *run) getHashTag(shard int) string {
	prefix := r.sampled.GetKeyPrefix(shard)
	return prefix[strings.IndexByte(prefix, '{'):]
}

// drawKey returns a key whose slot the workloads use.
func (r *run) drawKey() string {
	if r.random.drawBool(0.8) {
		return r.getHashTag(r.random.IntN(r.settings.ShardCount))
	}
	return drawElement(r.random, r.staticKeys...)
}

func (r *run) startKeyspaceWorkers(connection *client.Client) {
	for shard := range r.settings.ShardCount {
		r.chainKeys = append(r.chainKeys, chainPrefix+r.getHashTag(shard))
		r.staticKeys = append(r.staticKeys, staticPrefix+r.getHashTag(shard))
	}
	for index := range staticKeyCount - len(r.staticKeys) {
		r.staticKeys = append(r.staticKeys, fmt.Sprint(staticPrefix, index))
	}
	for _, key := range r.staticKeys {
		// A large value makes a move take several chunks, and a reply several reads.
		value := append([]byte(key), bytes.Repeat([]byte{'v'}, drawElement(r.random, 1, 100, 100, 20_000))...)
		if err := connection.Set(context.Background(), key, value); err != nil {
			r.failCheck(sim.CheckLiveness, "write %s to the new cluster: %v", key, err)
		}
	}
	r.startWorker(func() { r.repeatRequest(r.settings.RequestInterval/2, func() { r.extendChain(connection) }) })
	r.startWorker(func() { r.repeatRequest(10*r.settings.RequestInterval, func() { r.scanThroughClient(connection) }) })
	r.startWorker(func() { r.repeatRequest(20*r.settings.RequestInterval, r.scanThroughGateways) })
	if r.settings.HasBulkWrites {
		r.startWorker(func() { r.repeatRequest(2*r.settings.RequestInterval, func() { r.writeLargeValue(connection) }) })
	}
	if r.settings.HasReadBursts {
		r.startWorker(func() { r.repeatRequest(r.settings.FaultDuration/4, r.sendReadBurst) })
	}
}

func (r *run) writeLargeValue(connection *client.Client) {
	const size = 64 << 10
	// A failure changes no check.
	_ = connection.Set(context.Background(), fmt.Sprint("bulk:", r.getHashTag(0), r.random.IntN(8)), bytes.Repeat([]byte{'b'}, size))
}

// sendReadBurst expects that each reply of a deep pipeline is a refusal or belongs to its request.
func (r *run) sendReadBurst() {
	const requestCount = 5000
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	socket, err := r.dialSocket(ctx, r.drawGatewayAddress())
	if err != nil {
		return
	}
	defer socket.Close()
	var output []byte
	keys := make([]string, requestCount)
	for index := range keys {
		keys[index] = drawElement(r.random, r.staticKeys...)
		output = resp.AppendCommand(output, "GETRANGE", keys[index], "0", strconv.Itoa(len(keys[index])-1))
	}
	_ = socket.SetDeadline(time.Now().Add(r.settings.FaultDuration / 2))
	_, err = socket.Write(output)
	for reader := (respconn.Reader{}); err == nil && len(keys) > 0; {
		var replies []resp.Reply
		replies, err = reader.ReadReplies(socket)
		for index, reply := range replies {
			if actual := string(reply.Bytes); actual != keys[index] && (reply.Kind != resp.KindError || routing.ClassifyError(reply.Bytes) != routing.Refused) {
				r.failCheck(sim.CheckConnectionOrder, "a burst of reads got %q for %s", actual, keys[index])
			}
		}
		keys = keys[len(replies):]
	}
}

func (r *run) extendChain(connection *client.Client) {
	key, value := r.chainKeys[r.chainLength%len(r.chainKeys)], strconv.Itoa(1+r.chainLength/len(r.chainKeys))
	if _, err := connection.SetWithOptions(context.Background(), key, []byte(value), client.SetOptions{RequestID: value}); err == nil {
		r.writeTrace("chain: %s is %s", key, value)
		r.chainLength++
	}
}

// checkStaticKeys takes the number of times that a whole-cluster read has returned each key.
func (r *run) checkStaticKeys(readerName string, counts map[string]int, maxCount int) {
	for _, key := range r.staticKeys {
		if counts[key] < 1 || counts[key] > maxCount {
			r.failCheck(CheckCoverage, "%s has returned %s %d times", readerName, key, counts[key])
		}
	}
	r.countPath("coverage/" + readerName)
}

// maxScanCallCount is far above the calls of a scan that begins again after each slot move.
const maxScanCallCount = 1000

func (r *run) scanThroughClient(connection *client.Client) {
	counts := map[string]int{}
	for key, err := range connection.ScanKeys(context.Background(), staticPrefix+"*") {
		if err != nil {
			return
		}
		counts[key]++
	}
	r.checkStaticKeys("client-scan", counts, maxScanCallCount)
}

// scanThroughGateways alternates between two gateways.
func (r *run) scanThroughGateways() {
	ctx, cancel := context.WithTimeout(context.Background(), r.settings.FaultDuration/2)
	defer cancel()
	var connections [2]respconn.Conn
	for index := range connections {
		connections[index] = respconn.Conn{Address: r.drawGatewayAddress(), Dial: r.dialSocket}
		defer connections[index].Close()
	}
	counts, cursor := map[string]int{}, "0"
	for callCount := range maxScanCallCount {
		reply, err := connections[callCount%2].Execute(ctx, "SCAN", cursor, "MATCH", staticPrefix+"*", "COUNT", "10")
		if err != nil || reply.Kind == resp.KindError {
			return
		}
		cursor = string(reply.PopElement().Bytes)
		for keys := reply.PopElement(); len(keys.Bytes) > 0; {
			counts[string(keys.PopElement().Bytes)]++
		}
		if cursor == "0" {
			r.checkStaticKeys("gateway-scan", counts, maxScanCallCount)
			return
		}
	}
	r.failCheck(sim.CheckLiveness, "a SCAN through %s and %s has not ended after %d calls", connections[0].Address, connections[1].Address, maxScanCallCount)
}
