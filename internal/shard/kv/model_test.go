package kv

import (
	"math/big"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

type modelValue struct {
	text   string
	expiry raft.LogTime
}

type modelRequest struct {
	op     Op
	amount int64
	result Result
	expiry raft.LogTime
}

// model is the reference implementation: Go maps, eager expiry and arbitrary-precision arithmetic.
type model struct {
	now      raft.LogTime
	values   map[string]modelValue
	requests map[[2]string]modelRequest
}

func newModel() *model {
	return &model{values: map[string]modelValue{}, requests: map[[2]string]modelRequest{}}
}

func (m *model) advanceTime(now raft.LogTime) {
	m.now = now
	for key, value := range m.values {
		if value.expiry != 0 && value.expiry <= now {
			delete(m.values, key)
		}
	}
	for id, remembered := range m.requests {
		if remembered.expiry <= now {
			delete(m.requests, id)
		}
	}
}

func (m *model) computeDeadline(duration, unit time.Duration) raft.LogTime {
	return m.now.AddDuration(duration+unit-1) / raft.LogTime(unit) * raft.LogTime(unit)
}

func newBooleanResult(value bool) Result {
	if value {
		return newIntegerResult(1)
	}
	return newIntegerResult(0)
}

func (m *model) executeCommand(command *Command) Result {
	key := string(command.Keys[0])
	old, exists := m.values[key]
	switch command.Op {
	case OpSet:
		return m.executeSet(command)
	case OpMSet:
		for i, key := range command.Keys {
			m.values[string(key)] = modelValue{text: string(command.Values[i])}
		}
		return Result{Kind: ResultOK}
	case OpDel:
		oldCount := len(m.values)
		for _, key := range command.Keys {
			delete(m.values, string(key))
		}
		return newIntegerResult(int64(oldCount - len(m.values)))
	case OpDelIfEq:
		isEqual := exists && old.text == string(command.Expected)
		if isEqual {
			delete(m.values, key)
		}
		return newBooleanResult(isEqual)
	case OpIncrBy:
		if !exists {
			m.values[key] = modelValue{text: "0"}
		}
		return m.addAmount(key, command.Amount)
	case OpExpire:
		return newBooleanResult(exists && m.executeExpire(command))
	case OpPersist:
		if exists {
			m.values[key] = modelValue{text: old.text}
		}
		return newBooleanResult(old.expiry != 0)
	default:
		return m.executeRequest(command)
	}
}

func (m *model) executeSet(command *Command) Result {
	key := string(command.Keys[0])
	old, exists := m.values[key]
	isAllowed := map[Condition]bool{
		ConditionNone: true, ConditionIfAbsent: !exists, ConditionIfPresent: exists,
		ConditionIfEqual: exists && old.text == string(command.Expected),
	}[command.Condition]
	if isAllowed {
		value := modelValue{text: string(command.Values[0])}
		if command.KeepsTTL {
			value.expiry = old.expiry
		} else if command.TTL != 0 {
			value.expiry = m.computeDeadline(command.TTL, time.Millisecond)
		}
		m.values[key] = value
	}
	switch {
	case command.ReturnsPrevious && exists:
		return Result{Kind: ResultBulk, Value: []byte(old.text)}
	case command.ReturnsPrevious || !isAllowed:
		return Result{Kind: ResultNil}
	}
	return Result{Kind: ResultOK}
}

func (m *model) executeExpire(command *Command) (isApplied bool) {
	key, flags := string(command.Keys[0]), command.ExpireFlags
	old, expiry := m.values[key], m.now.AddDuration(command.TTL)
	if command.TTL > 0 {
		expiry = m.computeDeadline(command.TTL, time.Millisecond)
	}
	if flags&ExpireIfPersistent != 0 && old.expiry != 0 || flags&ExpireIfVolatile != 0 && old.expiry == 0 ||
		flags&ExpireIfGreater != 0 && (old.expiry == 0 || expiry <= old.expiry) ||
		flags&ExpireIfLess != 0 && old.expiry != 0 && expiry >= old.expiry {
		return false
	}
	m.values[key] = modelValue{text: old.text, expiry: expiry}
	if command.TTL <= 0 {
		delete(m.values, key)
	}
	return true
}

func parseCanonicalInteger(text string) (int64, bool) {
	value, err := strconv.ParseInt(text, 10, 64)
	return value, err == nil && strconv.FormatInt(value, 10) == text
}

func (m *model) addAmount(key string, amount int64) Result {
	old := m.values[key]
	current, isInteger := parseCanonicalInteger(old.text)
	if !isInteger {
		return Result{Kind: ResultNotInteger}
	}
	sum := new(big.Int).Add(big.NewInt(current), big.NewInt(amount))
	if !sum.IsInt64() {
		return Result{Kind: ResultOverflow}
	}
	m.values[key] = modelValue{text: sum.String(), expiry: old.expiry}
	return newIntegerResult(sum.Int64())
}

func (m *model) executeRequest(command *Command) Result {
	id := [2]string{string(command.Keys[0]), string(command.RequestID)}
	if first, found := m.requests[id]; found {
		if first.op != command.Op || first.amount != command.Amount {
			return Result{Kind: ResultIDConflict}
		}
		return first.result
	}
	expiry := m.computeDeadline(command.Retention, command.Retention/1024)
	for _, other := range m.requests {
		if !command.HasExactRetention {
			expiry = max(expiry, other.expiry)
		}
	}
	result := m.decideRequest(command)
	m.requests[id] = modelRequest{op: command.Op, amount: command.Amount, result: result, expiry: expiry}
	return result
}

func (m *model) decideRequest(command *Command) Result {
	key, amount := string(command.Keys[0]), command.Amount
	old, exists := m.values[key]
	if !exists {
		return Result{Kind: ResultNoKey}
	}
	if command.Op == OpDebit {
		if balance, isInteger := parseCanonicalInteger(old.text); isInteger && balance < amount {
			return Result{Kind: ResultDecision, Integer: balance}
		}
		amount = -amount
	}
	result := m.addAmount(key, amount)
	if result.Kind == ResultInteger {
		result.Kind, result.IsApproved = ResultDecision, true
	}
	return result
}
