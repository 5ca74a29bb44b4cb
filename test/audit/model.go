package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/redis/go-redis/v9"
)

// This file is docs/commands.md as a sequential model. The ranges are small so that conditions
// both hold and fail, and request IDs both repeat and conflict.
const (
	modelKeyCount   = 3
	modelIDCount    = 3
	modelValueCount = 4
	nilReply        = "<nil>"
	positiveTTL     = "a positive TTL"
)

type modelValue struct {
	exists, hasTTL bool
	number         int
}

func (v modelValue) String() string {
	if !v.exists {
		return nilReply
	}
	return fmt.Sprint(v.number)
}

// rememberedOutcome is the first use of a request ID. change is 0 for an unused ID.
type rememberedOutcome struct {
	change int
	reply  string
}

type modelState struct {
	values   [modelKeyCount]modelValue
	outcomes [modelKeyCount][modelIDCount]rememberedOutcome
	card     modelCard
	// lateCommandMask has a bit for each of the sequence's lateCommands that has been applied.
	lateCommandMask uint8
}

type modelKeys [modelKeyCount]string

// command is a request and its effect. apply returns the expected reply, as formatReply prints it.
type command struct {
	request               []any
	apply                 func(*modelState) string
	isWrite, hasRequestID bool
}

func formatReply(reply *redis.Cmd) string {
	if errors.Is(reply.Err(), redis.Nil) {
		return nilReply
	}
	if reply.Err() != nil {
		class, _ := classifyError(reply.Err(), false)
		return class
	}
	if ttl, _ := reply.Val().(int64); reply.Name() == "ttl" && ttl > 0 {
		return positiveTTL
	}
	if elements, isArray := reply.Val().([]any); isArray {
		for i, element := range elements {
			if err, isError := element.(error); isError {
				elements[i], _ = classifyError(err, false)
			}
		}
	}
	return fmt.Sprint(reply.Val())
}

func formatCount(conditions ...bool) string {
	count := 0
	for _, isTrue := range conditions {
		if isTrue {
			count++
		}
	}
	return fmt.Sprint(count)
}

// transactionRequest is the only element of a request that sendPipeline sends between MULTI and EXEC.
type transactionRequest [][]any

func (keys modelKeys) drawCommand(random *rand.Rand) command {
	switch random.IntN(8) {
	case 0:
		return keys.drawTransaction(random)
	case 1, 2:
		return keys.drawPayment(random)
	default:
		return keys.drawKeyCommand(random)
	}
}

// drawTransaction omits TTL, whose reply formatReply would not recognize.
func (keys modelKeys) drawTransaction(random *rand.Rand) (transaction command) {
	var steps []command
	for len(steps) < 3 {
		if step := keys.drawKeyCommand(random); step.request[0] != "TTL" {
			steps, transaction.isWrite = append(steps, step), transaction.isWrite || step.isWrite
		}
	}
	transaction.request, transaction.apply = []any{transactionRequest(getRequests(steps))}, func(s *modelState) string {
		var replies []string
		for _, step := range steps {
			replies = append(replies, step.apply(s))
		}
		return fmt.Sprint(replies)
	}
	return transaction
}

func (keys modelKeys) drawKeyCommand(random *rand.Rand) command {
	key, number := random.IntN(modelKeyCount), random.IntN(modelValueCount)
	other := (key + 1) % modelKeyCount
	newWrite := func(apply func(value, otherValue *modelValue) string, request ...any) command {
		return command{request: request, isWrite: true, apply: func(s *modelState) string { return apply(&s.values[key], &s.values[other]) }}
	}
	switch random.IntN(14) {
	case 0, 1:
		return keys.newMultipleGet()
	case 2:
		return keys.newTTL(key)
	case 3:
		return newWrite(func(value, otherValue *modelValue) string {
			*value, *otherValue = modelValue{exists: true, number: number}, modelValue{exists: true, number: number + 1}
			return "OK"
		}, "MSET", keys[key], number, keys[other], number+1)
	case 4:
		return newWrite(func(value, otherValue *modelValue) string {
			reply := formatCount(value.exists, otherValue.exists)
			*value, *otherValue = modelValue{}, modelValue{}
			return reply
		}, "DEL", keys[key], keys[other])
	case 5:
		return newWrite(func(value, _ *modelValue) string {
			isEqual := value.exists && value.number == number
			if isEqual {
				*value = modelValue{}
			}
			return formatCount(isEqual)
		}, "DELIFEQ", keys[key], number)
	case 6:
		return newWrite(func(value, _ *modelValue) string {
			value.exists, value.number = true, value.number+number-1
			return value.String()
		}, "INCRBY", keys[key], number-1)
	case 7:
		return newWrite(func(value, _ *modelValue) string {
			value.hasTTL = value.exists
			return formatCount(value.exists)
		}, "EXPIRE", keys[key], receiptTTLSeconds)
	case 8:
		return newWrite(func(value, _ *modelValue) string {
			reply := formatCount(value.hasTTL)
			value.hasTTL = false
			return reply
		}, "PERSIST", keys[key])
	case 9, 10:
		return keys.drawSet(random, key, number)
	default:
		return keys.newBalanceChange(key, random.IntN(modelIDCount), []int{-3, -1, -1, 1}[number], random.IntN(2) == 0)
	}
}

func (keys modelKeys) newMultipleGet() command {
	return command{request: []any{"MGET", keys[0], keys[1], keys[2]}, apply: func(s *modelState) string { return fmt.Sprint(s.values) }}
}

func (keys modelKeys) newTTL(key int) command {
	return command{request: []any{"TTL", keys[key]}, apply: func(s *modelState) string {
		switch value := s.values[key]; {
		case value.hasTTL:
			return positiveTTL
		case value.exists:
			return "-1"
		default:
			return "-2"
		}
	}}
}

func (keys modelKeys) drawSet(random *rand.Rand, key, number int) command {
	condition, ttlOption := []string{"", "NX", "XX", "IFEQ"}[random.IntN(4)], []string{"", "EX", "KEEPTTL"}[random.IntN(3)]
	comparand, returnsPrevious := random.IntN(modelValueCount), random.IntN(2) == 0
	options := map[string][]any{"NX": {"NX"}, "XX": {"XX"}, "IFEQ": {"IFEQ", comparand}, "EX": {"EX", receiptTTLSeconds}, "KEEPTTL": {"KEEPTTL"}}
	request := append(append([]any{"SET", keys[key], number}, options[condition]...), options[ttlOption]...)
	if returnsPrevious {
		request = append(request, "GET")
	}
	return command{request: request, isWrite: true, apply: func(s *modelState) string {
		previous, reply := s.values[key], nilReply
		isMet := map[string]bool{"": true, "NX": !previous.exists, "XX": previous.exists, "IFEQ": previous.exists && previous.number == comparand}
		if isMet[condition] {
			s.values[key], reply = modelValue{true, ttlOption == "EX" || ttlOption == "KEEPTTL" && previous.hasTTL, number}, "OK"
		}
		if returnsPrevious {
			return previous.String()
		}
		return reply
	}}
}

// newBalanceChange returns a DEBIT for a negative change, and otherwise a CREDIT.
func (keys modelKeys) newBalanceChange(key, id, change int, usesFunctionCall bool) command {
	name := "CREDIT"
	if change < 0 {
		name = "DEBIT"
	}
	request := []any{name}
	if usesFunctionCall {
		request = []any{"FCALL", strings.ToLower(name), 1}
	}
	request = append(request, keys[key], max(change, -change), id)
	return command{request: request, isWrite: true, hasRequestID: true, apply: func(s *modelState) string {
		value, outcome := &s.values[key], &s.outcomes[key][id]
		switch {
		case outcome.change == change:
		case outcome.change != 0:
			return "IDCONFLICT"
		case !value.exists:
			*outcome = rememberedOutcome{change, "NOKEY"}
		case change < 0 && value.number+change < 0:
			*outcome = rememberedOutcome{change, fmt.Sprint([]int{0, value.number})}
		default:
			value.number += change
			*outcome = rememberedOutcome{change, fmt.Sprint([]int{1, value.number})}
		}
		return outcome.reply
	}}
}
