package server

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestConnectionCommands(t *testing.T) {
	startCommittingHarness(t).connectClient().runScript(fmt.Sprintf(`
		ping => +PONG
		PING x => x
		PING x y => -ERR wrong number of arguments for 'ping' command
		ECHO x => x
		SELECT 0 => +OK
		SELECT 1 => -ERR database "1" does not exist...
		READONLY => +OK
		READWRITE => +OK
		HELLO => *[server leasekv version 7.2.0 proto :2 id :1 mode cluster role master modules *[]]
		HELLO 4 => -NOPROTO ...
		HELLO 3 AUTH user password => -ERR AUTH is not enabled on this cluster
		CLIENT GETNAME => nil
		HELLO 3 SETNAME app => %%[server leasekv ... proto :3 ...
		CLIENT GETNAME => app
		CLIENT SETNAME é => -ERR client name "\u00e9" ...
		CLIENT SETINFO lib-name test => +OK
		CLIENT INFO => id=1 addr=127.0.0.1:... name=app db=0 resp=3...
		CLIENT ID 1 => -ERR wrong number of arguments for 'client|id' command
		CLIENT REPLY OFF => -ERR unknown subcommand "REPLY" of CLIENT
		CONFIG GET append* save => %%[save  appendonly yes appendfsync always]
		RESET => +RESET
		CONFIG GET unknown => *[]
		COMMAND INFO debit unknown => *[*[debit :4 *[+write] :1 :1 :1 *[+@write] *[] *[] *[]] nil]
		COMMAND => *[*[get :2 *[+readonly] :1 :1 :1 ...
		COMMAND COUNT => :%d
		INFO => # Server...process_id:%d...data_dir:/data\r\nrole:forged...loading:0...cluster_enabled:1...
		INFO cluster => # Cluster...
		FLUSHALL => -ERR unknown command "FLUSHALL"`, len(commands), os.Getpid()))
}

func TestUserTextCannotForgeAReply(t *testing.T) {
	client := startHarness(t).connectClient()
	client.sendCommands("x\r\n+OK", "DEBIT b \r\n:1 id", strings.Repeat("y", 1000), "PING")
	client.expectReplies(`-ERR unknown command "x\r\n+OK"`, `-ERR amount "\r\n:1" is not...`, `-ERR unknown command "`+strings.Repeat("y", 64)+`"...`, "+PONG")
}

func TestNullUsesTheVersionAtItsRequest(t *testing.T) {
	client := startCommittingHarness(t).connectClient()
	client.sendCommands("SET b 1 XX", "GET b", "HELLO 3", "SET b 1 XX", "GET b", "QUIT")
	var actual strings.Builder
	_, err := client.socket.WriteTo(&actual)
	require.NoError(t, err)
	if expected := "$-1\r\n$-1\r\n%7\r\n..._\r\n_\r\n+OK\r\n"; !matchReply(expected, actual.String()) {
		t.Fatalf("expected %q, actual %q", expected, actual.String())
	}
}

func TestRefusedFeaturesExecuteNothing(t *testing.T) {
	h := startCommittingHarness(t)
	h.connectClient().runScript(`
		CLIENT TRACKING ON OPTIN => +OK
		CLIENT TRACKING ON => -ERR client-side caching ...
		CLIENT TRACKING ON OPTOUT => -ERR client-side caching ...
		CLIENT CACHING YES => -ERR client-side caching ...
		GET b => -ERR client-side caching ...
		GET b => nil
		CLIENT CACHING YES => -ERR client-side caching ...
		MULTI => +OK
		PTTL b => -ERR client-side caching ...
		SET b 1 => -ERR client-side caching ...
		EXEC => -EXECABORT ...
		GET b => nil`)
	for _, method := range []string{"POST", "GET", "SET"} {
		client := h.connectClient()
		client.sendBytes([]byte(method + " {b} HTTP/1.1\r\nContent-Length: 9\r\n\r\nSET b 1\r\n"))
		client.expectReplies("-ERR Protocol error: received an HTTP request...", "EOF")
	}
	h.connectClient().runScript("DBSIZE => :0")
}

func TestSlotMapFollowsHintsAndRoute(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	h.callOnLoop(func() { h.server.options.Hints.PublishLeader(1, 4, 1) })
	client.runScript(`
		CLUSTER KEYSLOT a => :15495
		CLUSTER MYID => ` + h.server.self.name + `
		GET a => -MOVED 15495 127.0.0.1:7003
		CLUSTER SLOTS => *[*[:0 :8191 *[127.0.0.1 :7000 ...]] *[:8192 :16383 *[127.0.0.1 :7003 ...
		CLUSTER NODES => ` + h.server.self.name + ` 127.0.0.1:7000@7006 myself,master - 0 0 1 connected 0-8191...`)
	h.callOnLoop(func() {
		h.server.options.Hints.PublishLeader(1, 6, 2)
		h.changeRoute(replica.Route{Leader: 2, Term: 2})
	})
	client.runScript(`
		SET a 1 => -MOVED 15495 127.0.0.1:7005
		GET b => -MOVED 3300 127.0.0.1:7001
		CLUSTER SLOTS => *[*[:0 :8191 *[127.0.0.1 :7001 ...]] *[:8192 :16383 *[127.0.0.1 :7005 ...
		CLUSTER SHARDS => *[*[slots *[:0 :8191] nodes *[*[id ... port :7001 ip 127.0.0.1 endpoint 127.0.0.1 role master ...
		CLUSTER NODES => ...127.0.0.1:7000@7006 myself,slave ...`)
}

func TestMatchGlob(t *testing.T) {
	for _, testCase := range []struct {
		pattern, text string
		expected      bool
	}{
		{"*", "", true}, {"", "a", false}, {"a*", "a/b", true}, {"*a*b", "xaxbxb", true}, {"*a*b", "xaxbx", false},
		{"h?llo", "h\xffllo", true}, {"?", "", false}, {"[a-c]", "b", true}, {"[c-a]", "b", true}, {"[^a-c]", "b", false},
		{"[ab]c", "bc", true}, {`[\]]`, "]", true}, {`\*`, "*", true}, {`\*`, "a", false}, {"[a", "a", true}, {"[", "a", false},
		{strings.Repeat("*a", 100) + "b", strings.Repeat("a", 4000), false},
	} {
		if actual := matchGlob([]byte(testCase.pattern), []byte(testCase.text)); actual != testCase.expected {
			t.Errorf("%q on %q: expected %t, actual %t", testCase.pattern, testCase.text, testCase.expected, actual)
		}
	}
}

// newGetPipelines stores keyCount keys, and returns a connection and pipelines of depth GET requests for them.
func newGetPipelines(h *harness, keyCount, depth int) (c *connection, pipelines [][]byte) {
	client, c := h.connectWithHandler()
	h.callOnLoop(func() { h.replica.commitsAtOnce = true })
	for first := 0; first < keyCount; first += depth {
		var pipeline []byte
		arguments := []string{"MSET"}
		for index := range depth {
			key := fmt.Sprintf("{b}card:%08d", first+index)
			pipeline, arguments = resp.AppendCommand(pipeline, "GET", key), append(arguments, key, "100000")
		}
		pipelines = append(pipelines, pipeline)
		client.sendBytes(resp.AppendCommand(nil, arguments...))
		client.expectReplies("+OK")
	}
	return c, pipelines
}

func TestGetDoesNotAllocate(t *testing.T) {
	h := startHarness(t)
	c, pipelines := newGetPipelines(h, 32, 32)
	input := slices.Concat(pipelines[0], encodeCommands("GET c"))
	var actual float64
	var readCount uint64
	h.callOnLoop(func() {
		actual = testing.AllocsPerRun(99, func() {
			c.HandleInput(input)
			c.socket.Output = c.socket.Output[:0]
		})
		readCount = h.server.counters.LeaseReads
	})
	if actual != 0 || readCount != 100*33 {
		t.Fatalf("expected 0 allocations and %d reads, actual %v and %d", 100*33, actual, readCount)
	}
}

// BenchmarkGet measures parsing, lookup and encoding of 10,000 keys, without sockets or clocks. The queued
// variants start with a DBSIZE in the queue, which disables the fast path.
func BenchmarkGet(b *testing.B) {
	for _, depth := range []int{1, 16} {
		for _, usesQueue := range []bool{false, true} {
			b.Run(fmt.Sprintf("depth=%d/queued=%t", depth, usesQueue), func(b *testing.B) {
				h := startHarness(b)
				c, pipelines := newGetPipelines(h, 10_000, depth)
				b.ReportAllocs()
				b.ResetTimer()
				h.callOnLoop(func() {
					for index := range b.N/depth + 1 {
						if usesQueue {
							c.node.QueueRead(&commandsByName["dbsize"].execution, c.version, 0, nil)
						}
						c.HandleInput(pipelines[index%len(pipelines)])
						c.socket.Output = c.socket.Output[:0]
						h.server.iteration++
					}
				})
			})
		}
	}
}
