package bench

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

type mockHold struct {
	keys     []string
	deadline time.Time
}

func (r mockRequest) getKey() string {
	if r.arguments[0] == "AUTHORIZE" {
		return r.arguments[2]
	}
	return r.arguments[1]
}

// openHold takes the arguments after the name: 3 card day account 1 id HOLD seconds.
func (m *mockCluster) openHold(arguments []string) []byte {
	keys, id := arguments[1:4], arguments[1]+arguments[5]
	if m.decisions[id] == nil {
		reply := []byte("*5\r\n:1\r\n:1\r\n$8\r\napproved\r\n$-1\r\n*3\r\n")
		for _, key := range keys {
			reply = resp.AppendInteger(reply, m.decrementValue(key))
		}
		m.decisions[id], m.holdKeys[id] = reply, keys
		if hold, _ := time.ParseDuration(arguments[7] + "s"); hold < minHold {
			m.holds = append(m.holds, mockHold{keys, time.Now().Add(hold)})
		}
	}
	return m.decisions[id]
}

func (m *mockCluster) captureHold(card, amount, holdID string) []byte {
	for _, key := range m.holdKeys[card+holdID] {
		if amount == "2" {
			m.decrementValue(key)
		}
	}
	delete(m.holdKeys, card+holdID)
	return []byte(formatCapture(amount))
}

func formatCapture(amount string) string {
	return fmt.Sprintf("*5\r\n$8\r\ncaptured\r\n:%s\r\n:0\r\n:0\r\n*3\r\n", amount) + strings.Repeat("*4\r\n$1\r\nk\r\n:"+amount+"\r\n:-1\r\n:0\r\n", limitCount)
}

func (m *mockCluster) expireHolds() {
	now := time.Now()
	m.holds = slices.DeleteFunc(m.holds, func(hold mockHold) bool {
		if hold.deadline.After(now) {
			return false
		}
		for _, key := range hold.keys {
			m.storeValue(key, strconv.FormatInt(m.getBalance(key)+1, 10))
		}
		return true
	})
}

func selectAuthorizations(o *Options) { o.Workload, o.CardsPerAccount = WorkloadAuthorize, 3 }

func selectExpiry(o *Options) {
	o.Workload, o.WarmUp, o.Duration, o.ReadRate, o.KeyCount = WorkloadExpire, 100*time.Millisecond, 2900*time.Millisecond, 500, 9
}

// changeFirstHold executes the first AUTHORIZE, and then applies change to its hold.
func changeFirstHold(change func(*mockHold)) func() interceptor {
	return func() interceptor {
		return interceptOnce("AUTHORIZE", 0, func(m *mockCluster, request mockRequest) []byte {
			reply := m.executeRequest(request)
			change(&m.holds[0])
			return reply
		})
	}
}

func newCaptureDefect(name string, expected ViolationKind, intercept interceptor) defectCase {
	return defectCase{name: name, expected: expected, needsExcessCapture: true, adjust: selectAuthorizations, newIntercept: func() interceptor {
		once := interceptOnce("CAPTURE", 0, intercept)
		return func(m *mockCluster, request mockRequest) []byte {
			if request.arguments[0] == "CAPTURE" && request.arguments[3] == "2" {
				m.hasExcessCapture.Store(true)
				return once(m, request)
			}
			return nil
		}
	}}
}

var paymentDefectCases = []defectCase{
	{name: "authorization lost on the account", expected: LostWrite, adjust: selectAuthorizations, newIntercept: func() interceptor {
		return interceptOnce("AUTHORIZE", 100, func(m *mockCluster, request mockRequest) []byte {
			reply, account := m.executeRequest(request), request.arguments[4]
			m.values[account] = m.previous[account]
			return reply
		})
	}},
	{name: "declined authorization", expected: WrongValue, adjust: selectAuthorizations, newIntercept: func() interceptor {
		return interceptOnce("AUTHORIZE", 100, replyWith("*5\r\n:0\r\n:0\r\n$6\r\nvoided\r\n$-1\r\n*3\r\n:0\r\n:0\r\n:0\r\n"))
	}},
	newCaptureDefect("forgotten hold", LostWrite, replyWith("-NOHOLD unknown request ID\r\n")),
	newCaptureDefect("excess that is not charged", LostWrite, replyWith(formatCapture("2"))),
	newCaptureDefect("capture of another amount", WrongValue, replyWith(formatCapture("1"))),
	newCaptureDefect("excess that is charged twice", AppliedTwice, func(m *mockCluster, request mockRequest) []byte {
		m.decrementValue(request.getKey())
		return nil
	}),
	{name: "hold that returns twice", expected: WrongValue, adjust: selectExpiry, newIntercept: changeFirstHold(func(h *mockHold) { h.keys = slices.Repeat(h.keys, 2) })},
	{name: "hold that expires early", expected: LostWrite, newIntercept: changeFirstHold(func(h *mockHold) { h.deadline = time.Time{} }), adjust: func(o *Options) {
		selectExpiry(o)
		disableReads(o)
		// Only a hold that is sent while no other on its card is unanswered can reveal it, and holds are sent during
		// the warm-up. At the default rate, a latency above 2 ms makes all of them overlap.
		o.WarmUp, o.WriteRate = 1900*time.Millisecond, 60
	}},
	{name: "hold that misses a key", expected: LostWrite, newIntercept: changeFirstHold(func(h *mockHold) { h.keys = h.keys[:2] }), adjust: func(o *Options) {
		selectExpiry(o)
		o.ReadTimeout, o.WriteTimeout = 2*time.Second, 2*time.Second
	}},
	{name: "expired hold that reappears", expected: StaleRead, adjust: selectExpiry, newIntercept: func() interceptor {
		return func(m *mockCluster, request mockRequest) []byte {
			if m.writeCount > 0 && len(m.holds) == 0 && m.random.IntN(2) == 0 {
				return readPreviousValue(m, request)
			}
			return nil
		}
	}},
}

func TestCorrectServerWithFaultsPassesTheWorkloadsWithHolds(t *testing.T) {
	for name, adjust := range map[string]func(*Options){
		"authorize": selectAuthorizations, "expire": selectExpiry, "hold": func(o *Options) { o.Workload = WorkloadHold },
		"one account": func(o *Options) { o.Workload, o.CardsPerAccount, o.KeyCount = WorkloadAuthorize, 50, 101 },
	} {
		runWithEachDriver(t, name, func(t *testing.T, driver Driver) {
			options := newTestOptions(startMockCluster(t, 2, true, newFaultyInterceptor()), driver)
			options.DuplicateFraction = 0.2
			adjust(&options)
			require.NotZero(t, runCleanLoad(t, options).DuplicateCount)
		})
	}
}

func TestEveryKeySelectsThreeLimitsOfOneAccount(t *testing.T) {
	const cardsPerAccount, accountCount = 4, 3
	options := Options{Workload: WorkloadHold, CardsPerAccount: cardsPerAccount, KeyCount: 35, KeyPrefix: "bench:", Shard: AllShards}
	keys, err := newKeyspace(&options, func(int) int { return 0 })
	require.NoError(t, err)
	distinctLimits := [limitCount]map[keyID]bool{{}, {}, {}}
	for index := range options.KeyCount {
		key := keys.getKeyByIndex(index)
		for position, limit := range keys.listLimits(keys.findCard(key)) {
			require.Equal(t, uint32(key)/keys.rowCount, uint32(limit)/keys.rowCount, "column")
			require.Less(t, int(uint32(limit)%keys.rowCount), options.countAccountKeys(), "row")
			distinctLimits[position][limit] = true
		}
	}
	for position, expected := range []int{accountCount * cardsPerAccount, accountCount * cardsPerAccount, accountCount} {
		require.Len(t, distinctLimits[position], expected)
	}
}

func TestWorkloadWithHoldsNeedsAuthorize(t *testing.T) {
	options := newTestOptions(startMockCluster(t, 1, false, nil), DriverLoop)
	selectAuthorizations(&options)
	_, err := PrepareLoad(t.Context(), options)
	require.EqualError(t, err, "invalid option: workload authorize needs AUTHORIZE, which the node does not know")
}
