package server

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

const (
	defaultScanCount = 10
	maxScanCount     = 1000
	maxPatternSize   = 256
	// A SCAN proceeds in steps of up to scanStepSize keys, and returns early once the product of the key bytes
	// and the pattern size reaches maxScanCost. That bounds the time for which it delays other reads.
	scanStepSize = 16
	maxScanCost  = 1 << 20
	// matchStepCost converts that product to the unit of a quota.
	matchStepCost = 16
	// maxHashScanCost bounds the same product for HSCAN, which cannot return early.
	maxHashScanCost = 4 * maxScanCost
)

var errHashScanCost = fmt.Errorf("%w: the size of the pattern times that of the fields exceeds %d", resp.ErrLimit, maxHashScanCost)

type scanOptions struct {
	cursor  uint64
	count   int
	pattern []byte
	// typeName is nil without TYPE.
	typeName []byte
}

func parseScanOptions(arguments [][]byte) (scanOptions, error) {
	cursor, err := strconv.ParseUint(string(arguments[0]), 10, 64)
	options := scanOptions{cursor: cursor, count: defaultScanCount, pattern: []byte("*")}
	if err != nil {
		return options, errors.New("invalid cursor")
	}
	for rest := arguments[1:]; len(rest) > 0; rest = rest[2:] {
		switch {
		case len(rest) == 1:
			return options, errSyntax
		case isKeyword(rest[0], "match"):
			options.pattern = rest[1]
		case isKeyword(rest[0], "type"):
			options.typeName = rest[1]
		case isKeyword(rest[0], "count"):
			count, isValid := resp.ParseInteger(rest[1])
			if !isValid || count < 1 {
				return options, fmt.Errorf("COUNT %s is not a positive integer", quoteArgument(rest[1]))
			}
			options.count = int(min(count, maxScanCount))
		default:
			return options, errSyntax
		}
	}
	return options, checkPatternSize(options.pattern)
}

func checkPatternSize(pattern []byte) error {
	if len(pattern) > maxPatternSize {
		return fmt.Errorf("%w: pattern has %d bytes, the maximum pattern size is %d", resp.ErrLimit, len(pattern), maxPatternSize)
	}
	return nil
}

var errScanInterrupted = errors.New("the slots of this shard have changed since the scan began: scan all shards again")

// readScan fails once the shard's slots have changed, because a client that scans all shards could miss their keys.
func readScan(output []byte, state *kv.State, r *session.Request) []byte {
	if status := state.GetSlotStatus(); len(status.ListSlots(kv.SlotDisabled)) > 0 {
		return resp.AppendError(output, "CLUSTERDOWN the slots of this shard await their reassignment")
	}
	return appendScanPage(output, state, r, state.GetSlotsCursorMask())
}

// readReportedScan leaves such a change to the client.
func readReportedScan(output []byte, state *kv.State, r *session.Request) []byte {
	return appendScanPage(output, state, r, 0)
}

// appendScanPage XORs each cursor other than 0 with mask.
func appendScanPage(output []byte, state *kv.State, r *session.Request, mask uint64) []byte {
	options, err := parseScanOptions(r.Arguments)
	if err == nil && options.cursor != 0 {
		if options.cursor ^= mask; state.HasSlotsCursorMask(options.cursor) {
			err = errScanInterrupted
		}
	}
	if err != nil {
		return appendError(output, err)
	}
	var encodedKeys []byte
	var keyCount, cost int
	visitKey := func(key []byte) {
		cost += len(key) * len(options.pattern)
		if matchGlob(options.pattern, key) && (options.typeName == nil || isKeyword(options.typeName, state.GetType(key).String())) {
			encodedKeys = resp.AppendBulk(encodedKeys, key)
			keyCount++
		}
	}
	cursor := options.cursor
	stepSize := min(maxScanCost/(kv.MaxKeySize*max(len(options.pattern), 1)), scanStepSize)
	for remainingCount := options.count; remainingCount > 0 && cost < maxScanCost; remainingCount -= stepSize {
		if cursor = state.ScanKeys(cursor, min(remainingCount, stepSize), visitKey); cursor == 0 {
			break
		}
	}
	if cursor != 0 {
		cursor ^= mask
	}
	r.ExtraCost = cost * matchStepCost
	output = resp.AppendArrayHeader(output, 2)
	output = resp.AppendBulk(output, strconv.FormatUint(cursor, 10))
	return append(resp.AppendArrayHeader(output, keyCount), encodedKeys...)
}
