package kv

import (
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// operation describes an Op. Encoding, decoding, validation, the feature version and execution all follow it.
type operation struct {
	// version is the feature version from which every member of a shard can apply the operation.
	version raft.FeatureVersion
	// isMultiKey allows any number of keys instead of exactly one, and hasValues requires a value for each key.
	isMultiKey, hasValues bool
	// fields follow the keys and values in the encoding. Their order is part of the log format.
	fields []field
	// validate, if not nil, checks the ranges of fields.
	validate func(*Command) error
	// execute applies a valid command. It is nil for an unknown operation, which every step refuses.
	execute func(*State, *Command) Result

	// copiesValue, if not nil, reports whether a command may copy the stored value of its key.
	copiesValue func(*Command) bool

	hasRequestID bool
	// writesChargedKeys is true if the operation writes the keys of its request ID, which it does not name.
	writesChargedKeys bool
	// exactRetentionOp, if not 0, replaces the Op in the encoding of a command with HasExactRetention.
	exactRetentionOp Op
}

var (
	operations [math.MaxUint8 + 1]operation
	// baseOps is the inverse of operation.exactRetentionOp.
	baseOps [len(operations)]Op

	setFields     = []field{fieldCondition, fieldExpected, fieldReturnsPrevious, fieldKeepsTTL, fieldTTL}
	requestFields = []field{fieldAmount, fieldRequestID, fieldRetention}
)

// The table is built in init because the fingerprint of a command refers back to it.
func init() {
	operations = [len(operations)]operation{
		OpSet: {
			version: raft.FeatureVersionBase, hasValues: true,
			fields:   setFields,
			validate: (*Command).validateSet, execute: (*State).executeSet, copiesValue: returnsPrevious,
		},
		OpMSet:    {version: raft.FeatureVersionBase, isMultiKey: true, hasValues: true, execute: (*State).executeMSet},
		OpDel:     {version: raft.FeatureVersionBase, isMultiKey: true, execute: (*State).executeDel},
		OpDelIfEq: {version: raft.FeatureVersionBase, fields: []field{fieldExpected}, execute: (*State).executeDelIfEq},
		OpIncrBy:  {version: raft.FeatureVersionBase, fields: []field{fieldAmount}, execute: (*State).executeIncrBy},
		OpExpire:  {version: raft.FeatureVersionBase, fields: []field{fieldExpireFlags, fieldTTL}, execute: (*State).executeExpire, copiesValue: isAnyCommand},
		OpPersist: {version: raft.FeatureVersionBase, execute: (*State).executePersist, copiesValue: isAnyCommand},
		OpDebit:   newRequestOperation(raft.FeatureVersionBase, opExactDebit),
		OpCredit:  newRequestOperation(raft.FeatureVersionBase, opExactCredit),

		OpTrackedDebit: newRequestOperation(AuthorizationVersion, 0),
		OpForcedDebit:  newRequestOperation(AuthorizationVersion, 0),
		OpSetWithID: {
			version: AuthorizationVersion, hasValues: true, hasRequestID: true,
			fields:   slices.Concat(setFields, []field{fieldRequestID, fieldRetention}),
			validate: (*Command).validateSetWithID, execute: (*State).executeSetWithID, copiesValue: returnsPrevious,
		},
		OpAuthorize: {
			version: AuthorizationVersion, isMultiKey: true, hasRequestID: true,
			fields:   slices.Concat(requestFields, []field{fieldKeyOptions, fieldMode, fieldTTL, fieldHoldID}),
			validate: (*Command).validateAuthorize, execute: (*State).executeAuthorize,
		},
		OpCapture: {
			version: AuthorizationVersion, hasRequestID: true, writesChargedKeys: true, fields: requestFields,
			validate: (*Command).validateCapture, execute: (*State).executeCapture,
		},
		OpVoid: {
			version: AuthorizationVersion, hasRequestID: true, writesChargedKeys: true, fields: []field{fieldRequestID, fieldRetention},
			validate: (*Command).validateRequestID, execute: (*State).executeVoid,
		},
		OpReleaseHold: {
			version: AuthorizationVersion, isMultiKey: true, fields: []field{fieldDigest, fieldRetention},
			validate: (*Command).validateRequestID, execute: (*State).executeReleaseHold,
		},
	}
	for op := range opLimit {
		if encodedOp := operations[op].exactRetentionOp; encodedOp != 0 {
			baseOps[encodedOp] = op
		}
	}
}

func returnsPrevious(command *Command) bool { return command.ReturnsPrevious }
func isAnyCommand(*Command) bool            { return true }

func getOperation(op Op) *operation { return &operations[op] }

func newRequestOperation(version raft.FeatureVersion, exactRetentionOp Op) operation {
	return operation{
		version: version, hasRequestID: true, exactRetentionOp: exactRetentionOp, fields: requestFields,
		validate: (*Command).validateRequest, execute: (*State).executeRequest,
	}
}
