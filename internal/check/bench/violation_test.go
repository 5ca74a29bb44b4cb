package bench

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// interceptOnce applies intercept to the request of a command at index, and to no other.
func interceptOnce(command string, index int, intercept interceptor) interceptor {
	count := 0
	return func(m *mockCluster, request mockRequest) []byte {
		if request.arguments[0] != command {
			return nil
		}
		if count++; count != index+1 {
			return nil
		}
		return intercept(m, request)
	}
}

func replyWith(reply string) interceptor {
	return func(*mockCluster, mockRequest) []byte { return []byte(reply) }
}

func readPreviousValue(m *mockCluster, request mockRequest) []byte {
	if request.arguments[0] != "GET" {
		return nil
	}
	return appendMockValue(nil, m.previous, request.arguments[1])
}

func loseWrite(m *mockCluster, request mockRequest) []byte {
	reply := m.executeRequest(request)
	m.values[request.arguments[1]] = m.previous[request.arguments[1]]
	return reply
}

func executeAndReply(reply []byte) interceptor {
	return func(m *mockCluster, request mockRequest) []byte {
		m.executeRequest(request)
		return reply
	}
}

func forgetRequestIDs(next interceptor) interceptor {
	return func(m *mockCluster, request mockRequest) []byte {
		clear(m.decisions)
		return next(m, request)
	}
}

type defectCase struct {
	name         string
	lacksDebit   bool
	adjust       func(*Options)
	newIntercept func() interceptor
	expected     ViolationKind
	// needsExcessCapture repeats the load until it has sent one. Captures wait for replies, which a slow host delays.
	needsExcessCapture bool
}

func disableReads(o *Options) { o.ReadRate = 0 }
func selectValues(o *Options) { o.ValueSize = 100 }

// Most of these servers are wrong for one request only.
var defectCases = []defectCase{
	{name: "stale counter", expected: StaleRead, newIntercept: func() interceptor { return readPreviousValue }},
	{name: "stale value", expected: StaleRead, adjust: selectValues, newIntercept: func() interceptor { return readPreviousValue }},
	{name: "read of a write that was never sent", expected: FutureRead, adjust: func(o *Options) { o.WriteRate = 0 }, newIntercept: func() interceptor {
		return interceptOnce("GET", 100, func(m *mockCluster, request mockRequest) []byte {
			return resp.AppendBulk(nil, strconv.FormatInt(m.getBalance(request.arguments[1])-1, 10))
		})
	}},
	{name: "lost debit", expected: LostWrite, adjust: disableReads, newIntercept: func() interceptor { return interceptOnce("DEBIT", 100, loseWrite) }},
	{name: "lost DECRBY", lacksDebit: true, expected: LostWrite, adjust: disableReads, newIntercept: func() interceptor { return interceptOnce("DECRBY", 100, loseWrite) }},
	{name: "loss that only the read-back sees", expected: LostWrite, adjust: selectValues, newIntercept: func() interceptor {
		return func(m *mockCluster, request mockRequest) []byte {
			if request.arguments[0] == "MGET" && m.writeCount > 0 {
				m.values = m.previous
			}
			return nil
		}
	}},
	{name: "missing key in a read", expected: LostWrite, newIntercept: func() interceptor { return interceptOnce("GET", 100, replyWith("$-1\r\n")) }},
	{name: "missing key in a debit", expected: LostWrite, newIntercept: func() interceptor { return interceptOnce("DEBIT", 100, replyWith("-NOKEY no such key\r\n")) }},
	{name: "debit subtracted twice", expected: AppliedTwice, newIntercept: func() interceptor {
		return interceptOnce("DEBIT", 100, func(m *mockCluster, request mockRequest) []byte {
			m.decrementValue(request.arguments[1])
			return nil
		})
	}},
	{name: "no deduplication after a lost connection", expected: AppliedTwice, newIntercept: func() interceptor {
		return forgetRequestIDs(interceptOnce("DEBIT", 100, executeAndReply(closeReply)))
	}},
	{name: "no deduplication after UNCERTAIN", expected: AppliedTwice, newIntercept: func() interceptor {
		return forgetRequestIDs(interceptOnce("DEBIT", 100, executeAndReply([]byte("-UNCERTAIN leader changed\r\n"))))
	}},
	{name: "repeated request ID with another reply", expected: AppliedTwice, adjust: func(o *Options) { o.DuplicateFraction = 0.2 }, newIntercept: func() interceptor {
		return func(m *mockCluster, request mockRequest) []byte {
			if arguments := request.arguments; arguments[0] == "DEBIT" && m.decisions[arguments[1]+arguments[3]] != nil {
				return fmt.Appendf(nil, "*2\r\n:1\r\n:%d\r\n", m.getBalance(arguments[1])-1)
			}
			return nil
		}
	}},
	{name: "refused write that was executed", lacksDebit: true, expected: AppliedTwice, newIntercept: func() interceptor {
		return interceptOnce("DECRBY", 100, executeAndReply([]byte("-TRYAGAIN overloaded\r\n")))
	}},
	{name: "value of another key", expected: WrongValue, newIntercept: func() interceptor {
		return interceptOnce("GET", 100, func(m *mockCluster, request mockRequest) []byte {
			// A counter near the key's own could be another version of it, which is another kind of violation.
			const minDistance = 1 << 34
			own, _ := strconv.ParseInt(m.values[request.arguments[1]], 10, 64)
			for _, value := range m.values {
				if other, _ := strconv.ParseInt(value, 10, 64); max(other-own, own-other) > minDistance {
					return resp.AppendBulk(nil, value)
				}
			}
			return nil
		})
	}},
	{name: "corrupt last byte", expected: WrongValue, adjust: selectValues, newIntercept: func() interceptor {
		return interceptOnce("GET", 100, func(m *mockCluster, request mockRequest) []byte {
			return resp.AppendBulk(nil, m.values[request.arguments[1]][:99]+"!")
		})
	}},
	{name: "truncated value", expected: WrongValue, adjust: selectValues, newIntercept: func() interceptor {
		return interceptOnce("GET", 100, func(m *mockCluster, request mockRequest) []byte {
			return resp.AppendBulk(nil, m.values[request.arguments[1]][:99])
		})
	}},
	{name: "declined debit", expected: WrongValue, newIntercept: func() interceptor { return interceptOnce("DEBIT", 100, replyWith("*2\r\n:0\r\n:0\r\n")) }},
	{name: "false ID conflict", expected: WrongValue, newIntercept: func() interceptor {
		return interceptOnce("DEBIT", 100, replyWith("-IDCONFLICT other arguments\r\n"))
	}},
}

func TestWrongServerIsCaught(t *testing.T) {
	for _, test := range slices.Concat(defectCases, paymentDefectCases) {
		runWithEachDriver(t, test.name, func(t *testing.T, driver Driver) {
			mock := startMockCluster(t, 2, !test.lacksDebit, test.newIntercept())
			options := newTestOptions(mock, driver)
			options.DuplicateFraction = 0
			if test.adjust != nil {
				test.adjust(&options)
			}
			result := runTestLoad(t, options)
			for test.needsExcessCapture && !mock.hasExcessCapture.Load() {
				options.Duration *= 2
				result = runTestLoad(t, options)
			}
			// A read is stale only if it is sent after the reply to a write. A load that is stalled for its whole duration
			// sends all requests before the first reply. Each attempt has a new mock, so that the preload proves no write.
			// WorkloadExpire measures no write, so its reads show the stall.
			for test.expected == StaleRead && len(result.Violations) == 0 && max(result.Writes.P50, result.Reads.Max) > options.Duration/4 {
				options.Addresses, options.Duration = startMockCluster(t, 2, !test.lacksDebit, test.newIntercept()).addresses[:1], 2*options.Duration
				result = runTestLoad(t, options)
			}
			if result.ViolationCounts[test.expected] == 0 {
				t.Errorf("expected a violation of kind %q, actual %v", test.expected, result.Violations)
			}
			if err := result.Check(true); !errors.Is(err, ErrViolation) {
				t.Errorf("expected ErrViolation, actual %v", err)
			}
		})
	}
}

// newFaultyInterceptor does everything to a load that a correct server may do.
func newFaultyInterceptor() interceptor {
	var delayedWrites []mockRequest
	return func(m *mockCluster, request mockRequest) []byte {
		if len(delayedWrites) > 0 && m.random.IntN(50) == 0 {
			m.executeRequest(delayedWrites[0])
			delayedWrites = delayedWrites[1:]
		}
		if request.arguments[0] != "GET" && !request.isWrite() {
			return nil
		}
		switch choice := m.random.IntN(400); {
		case choice == 0:
			return closeReply
		case choice == 1:
			return executeAndReply(closeReply)(m, request)
		case choice == 2:
			m.leaders[request.node/mockReplicaCount] ^= 1
		case choice < 8:
			return []byte("-TRYAGAIN no lease\r\n")
		case choice < 20 && request.isWrite():
			if choice < 12 {
				m.executeRequest(request)
			} else if choice < 16 {
				delayedWrites = append(delayedWrites, request)
			}
			return []byte("-UNCERTAIN leader changed\r\n")
		}
		return nil
	}
}

func TestCorrectServerWithFaultsRaisesNoViolation(t *testing.T) {
	for _, command := range []string{"DEBIT", "DECRBY", "SET"} {
		for _, shardCount := range []int{1, 3} { // with one shard, the threads share every key
			runWithEachDriver(t, fmt.Sprintf("%s on %d shards", command, shardCount), func(t *testing.T, driver Driver) {
				mock := startMockCluster(t, shardCount, command != "DECRBY", newFaultyInterceptor())
				options := newTestOptions(mock, driver)
				options.DuplicateFraction = 0.2
				if command == "SET" {
					options.ValueSize, options.KeyCount = 64, 2000
				}
				result := runTestLoad(t, options)
				if err := result.Check(true); err != nil || result.WriteCommand != command {
					t.Fatalf("expected a clean check of %s, actual %s: %v", command, result.WriteCommand, err)
				}
				var appliedCount int64
				mock.inspectState(func() { appliedCount = int64(mock.writeCount) })
				acknowledgedCount := result.Writes.Count - result.Writes.FailedCount
				if appliedCount < acknowledgedCount || appliedCount > acknowledgedCount+result.UnknownWriteCount {
					t.Errorf("expected %d applied writes and up to %d more, actual %d", acknowledgedCount, result.UnknownWriteCount, appliedCount)
				}
				if command == "DEBIT" && (result.CountFailures() > 0 || result.DuplicateCount == 0) {
					t.Errorf("expected duplicates and no failure, actual %d and %v", result.DuplicateCount, result.FailureCounts)
				}
				if command != "DEBIT" && (result.UnknownWriteCount == 0 || !errors.Is(result.Check(false), ErrFailedRequests)) {
					t.Errorf("expected failed writes with an unknown outcome, actual %d and %v", result.UnknownWriteCount, result.Check(false))
				}
			})
		}
	}
}
