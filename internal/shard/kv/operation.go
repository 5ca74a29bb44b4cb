package kv

import (
	"math"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// operation describes an Op. Encoding, decoding, validation, the feature version and execution all follow it.
type operation struct {
	// version is the feature version from which every member of a shard can apply the operation.
	version raft.FeatureVersion
	// isMultiKey allows any number of keys instead of exactly one, and hasValues requires a value for each key.
	isMultiKey, hasValues bool
	// writesWholeSlot is the result of Command.WritesWholeSlot.
	writesWholeSlot bool
	// copiesValue means that the operation may copy the stored value of Keys[0].
	copiesValue bool
	// fields follow the keys and values in the encoding. Their order is part of the log format.
	fields []field
	// validate, if not nil, checks the ranges of fields.
	validate func(*Command) error
	// execute applies a valid command. It is nil for an unknown operation, which every step refuses.
	execute func(*State, *Command) Result

	// requestSign is the factor of Amount in a preparedRequest, or 0 for an operation that has none.
	requestSign int64
	// exactRetentionOp, if not 0, replaces the Op in the encoding of a command with HasExactRetention.
	exactRetentionOp Op
}

var operations = [math.MaxUint8 + 1]operation{
	OpSet: {
		version: raft.FeatureVersionBase, hasValues: true,
		fields:   []field{fieldCondition, fieldExpected, fieldReturnsPrevious, fieldKeepsTTL, fieldTTL},
		validate: (*Command).validateSet, execute: (*State).executeSet,
	},
	OpMSet:    {version: raft.FeatureVersionBase, isMultiKey: true, hasValues: true, execute: (*State).executeMSet},
	OpDel:     {version: raft.FeatureVersionBase, isMultiKey: true, execute: (*State).executeDel},
	OpDelIfEq: {version: raft.FeatureVersionBase, fields: []field{fieldExpected}, execute: (*State).executeDelIfEq},
	OpIncrBy:  {version: raft.FeatureVersionBase, fields: []field{fieldAmount}, execute: (*State).executeIncrBy},
	OpExpire:  {version: raft.FeatureVersionBase, fields: []field{fieldExpireFlags, fieldTTL}, execute: (*State).executeExpire},
	OpPersist: {version: raft.FeatureVersionBase, execute: (*State).executePersist},
	OpDebit:   newRequestOperation(-1, opExactDebit),
	OpCredit:  newRequestOperation(1, opExactCredit),
}

// baseOps is the inverse of operation.exactRetentionOp.
var baseOps = func() (inverse [len(operations)]Op) {
	for op := range opLimit {
		if encodedOp := operations[op].exactRetentionOp; encodedOp != 0 {
			inverse[encodedOp] = op
		}
	}
	return inverse
}()

func getOperation(op Op) *operation { return &operations[op] }

func newRequestOperation(sign int64, exactRetentionOp Op) operation {
	return operation{
		version: raft.FeatureVersionBase, requestSign: sign, exactRetentionOp: exactRetentionOp,
		fields:   []field{fieldAmount, fieldRequestID, fieldRetention},
		validate: (*Command).validateRequest,
		execute: func(s *State, command *Command) Result {
			var prepared preparedRequest
			s.prepareRequest(command, sign, &prepared)
			return s.executeRequest(&prepared)
		},
	}
}
