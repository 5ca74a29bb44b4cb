package clustersim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/sim"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

const (
	maxPipelineDepth = 24
	orderedPrefix    = "ordered:"
	// valuePadding makes a value large enough to be paced.
	valuePadding = "x"
)

// pipelineClient is the only writer of its keys, so each reply shows whether its requests execute in the order sent.
type pipelineClient struct {
	*run
	name string
	keys []*orderedKey
	// usesNodes makes it a cluster client of one slot, which follows MOVED.
	usesNodes bool
	address   string
	socket    net.Conn
	reader    respconn.Reader
	lastValue int
	// needsTimeout makes the next pipeline start with CLIENT TIMEOUT.
	needsTimeout bool
}

// orderedKey holds the values that the next reply may show.
type orderedKey struct {
	name string
	// value is the last one that a reply has shown or stored. It is empty for a missing key.
	value string
	// uncertainValues may each take effect once, at any later time.
	uncertainValues map[string]bool
	// hasRefusal is true once a node has refused a write of the key on this connection.
	hasRefusal bool
}

// pipelinedRequest is a GET if value is empty, and otherwise a SET that returns the previous value. key is nil for CLIENT TIMEOUT.
type pipelinedRequest struct {
	key   *orderedKey
	value string
}

func (r *run) startPipelines() {
	for index := range 3 {
		c := &pipelineClient{run: r, name: fmt.Sprint("pipeline", index), usesNodes: index == 0}
		for _, shard := range r.random.Perm(r.settings.ShardCount) {
			c.keys = append(c.keys, &orderedKey{name: orderedPrefix + r.getHashTag(shard) + c.name, uncertainValues: map[string]bool{}})
		}
		if c.usesNodes {
			c.keys = c.keys[:1]
		}
		r.startWorker(func() { r.repeatRequest(4*r.settings.RequestInterval, c.executePipeline) })
	}
}

func (c *pipelineClient) openConnection() bool {
	if c.address == "" && c.usesNodes {
		c.address = drawElement(c.random, c.cluster.Nodes...).GetClientAddress()
	} else if c.address == "" {
		c.address = c.drawGatewayAddress()
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	socket, err := c.dialSocket(ctx, c.address)
	if c.writeTrace("%s dials %s: %v", c.name, c.address, err); err == nil {
		c.socket, c.reader = socket, respconn.Reader{}
		c.needsTimeout = !c.usesNodes && c.random.drawBool(0.5)
	}
	c.address = ""
	for _, key := range c.keys {
		key.hasRefusal = false
	}
	return err == nil
}

// executePipeline sends its requests in several writes, so that some arrive while earlier ones wait.
func (c *pipelineClient) executePipeline() {
	if c.socket == nil && !c.openConnection() {
		return
	}
	var requests []pipelinedRequest
	for range 1 + c.random.IntN(4) {
		var output []byte
		for range 1 + c.random.IntN(maxPipelineDepth/4) {
			request, arguments := c.drawRequest()
			requests, output = append(requests, request), resp.AppendCommand(output, arguments...)
		}
		_, _ = c.socket.Write(output) // The read reports a failure too.
		time.Sleep(c.random.drawLogUniform(10*time.Microsecond, c.settings.RequestInterval))
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(c.random.drawLogUniform(time.Second/2, c.settings.FaultDuration)))
	for err := error(nil); err == nil && len(requests) > 0; {
		var replies []resp.Reply
		replies, err = c.reader.ReadReplies(c.socket)
		for _, reply := range replies {
			if len(requests) == 0 {
				c.failCheck(sim.CheckConnectionOrder, "%s got the reply %q without a request", c.name, reply.Bytes)
			}
			c.checkReply(requests[0], reply)
			requests = requests[1:]
		}
	}
	for _, request := range requests {
		request.markUncertain()
	}
	if len(requests) > 0 || c.address != "" || c.keys[0].hasRefusal {
		c.socket.Close()
		c.socket = nil
	}
}

func (c *pipelineClient) drawRequest() (request pipelinedRequest, arguments []string) {
	if c.needsTimeout {
		c.needsTimeout = false
		return request, []string{"CLIENT", "TIMEOUT", fmt.Sprint(c.random.drawLogUniform(2*time.Millisecond, time.Second).Milliseconds())}
	}
	if request.key = drawElement(c.random, c.keys...); c.random.drawBool(0.5) {
		return request, []string{"GET", request.key.name}
	}
	c.lastValue++
	request.value = strconv.Itoa(c.lastValue)
	paddedValue := request.value
	if c.settings.HasBulkWrites && c.random.drawBool(0.1) {
		paddedValue += strings.Repeat(valuePadding, drawElement(c.random, 17<<10, 70<<10))
	}
	if c.settings.HasScripts && c.random.drawBool(0.2) {
		return request, []string{"EVAL", "return redis.call('SET', KEYS[1], ARGV[1], 'GET')", "1", request.key.name, paddedValue}
	}
	return request, []string{"SET", request.key.name, paddedValue, "GET"}
}

func (r pipelinedRequest) markUncertain() {
	if r.value != "" {
		r.key.uncertainValues[r.value] = true
	}
}

func (c *pipelineClient) checkReply(request pipelinedRequest, reply resp.Reply) {
	key, actual := request.key, trimPadding(string(reply.Bytes))
	if key == nil {
		c.writeTrace("%s: CLIENT TIMEOUT returns %q", c.name, actual)
		return
	}
	c.writeTrace("%s: %s %s returns %q", c.name, key.name, request.value, actual)
	if reply.Kind == resp.KindError {
		c.handleError(request, reply.Bytes)
		return
	}
	if actual != key.value && !key.uncertainValues[actual] {
		c.failCheck(sim.CheckConnectionOrder, "%s found %q in %s, expected %q or one of the uncertain %v", c.name, actual, key.name, key.value, sortKeys(key.uncertainValues))
	}
	c.countPath("pipeline/answered")
	delete(key.uncertainValues, actual)
	if key.value = actual; request.value == "" {
		return
	}
	if key.value = request.value; key.hasRefusal {
		c.failCheck(sim.CheckConnectionOrder, "%s stored %s in %s after the node had refused a write of its connection", c.name, request.value, key.name)
	}
}

func (c *pipelineClient) handleError(request pipelinedRequest, text []byte) {
	if c.permitsOutOfMemory && bytes.HasPrefix(text, []byte("OOM ")) {
		c.countPath("pipeline/out-of-memory")
		return
	}
	switch routing.ClassifyError(text) {
	case routing.Final:
		c.failCheck(sim.CheckConnectionOrder, "%s got the error %q for %s", c.name, text, request.key.name)
	case routing.Uncertain:
		c.countPath("pipeline/uncertain")
		request.markUncertain()
	default:
		c.countPath("pipeline/refused")
		if c.usesNodes {
			c.address, _ = routing.ParseMoved(text, c.socket.RemoteAddr().String())
			request.key.hasRefusal = request.key.hasRefusal || request.value != ""
		}
	}
}

func trimPadding(value string) string { return strings.TrimRight(value, valuePadding) }

func sortKeys[V any](values map[string]V) []string { return slices.Sorted(maps.Keys(values)) }
