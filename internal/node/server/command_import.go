package server

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// parseImportKey parses "IMPORTKEY key import_id sequence timeout_ms ttl_ms (STRING value [limit] | HASH field value ...)".
func parseImportKey(write *kv.Command, arguments [][]byte) error {
	sequence, sequenceErr := parseBoundedInteger("sequence", arguments[3], 0, math.MaxInt64)
	timeout, timeoutErr := parseBoundedInteger("timeout_ms", arguments[4], 0, MaxTTL.Milliseconds())
	ttl, ttlErr := parseBoundedInteger("ttl_ms", arguments[5], 0, MaxTTL.Milliseconds())
	for _, err := range []error{checkRequestIDSize("import_id", arguments[2]), sequenceErr, timeoutErr, ttlErr} {
		if err != nil {
			return err
		}
	}
	fields := kv.ImportWrite{Sequence: uint64(sequence), Timeout: time.Duration(timeout) * time.Millisecond, IsHash: isKeyword(arguments[6], "hash")}
	write.Op, write.RequestID, write.TTL, write.Expected = kv.OpImportKey, arguments[2], time.Duration(ttl)*time.Millisecond, fields.AppendFields(nil)
	switch contents := arguments[7:]; {
	case fields.IsHash && len(contents)%2 == 0:
		var pairs kv.Hash
		for pair := range slices.Chunk(contents, 2) {
			pairs = pairs.AppendField(pair[0], pair[1])
		}
		write.Values = append(write.Values, pairs)
	case isKeyword(arguments[6], "string") && len(contents) <= 2:
		var err error
		if write.Values, write.HasLimit = append(write.Values, contents[0]), len(contents) == 2; write.HasLimit {
			write.Amount, err = parseInteger(contents[1])
		}
		return err
	default:
		return errors.New("ttl_ms must be followed by STRING value [limit], or by HASH and pairs of a field and its value")
	}
	return nil
}
