package kv

import (
	"slices"
	"strconv"
)

var operationNames = [len(operations)]string{
	OpSet: "set", OpSetOnce: "set", OpSetBalance: "set", OpImportKey: "set", OpMSet: "mset", OpDel: "del", OpDelIfEq: "delifeq", OpIncrBy: "incrby",
	OpExpire: "expire", OpPersist: "persist", OpDebit: "debit", OpCredit: "credit", OpTransaction: "exec",
	OpAuthorize: "authorize", OpCapture: "capture", OpVoid: "void", OpSetLimit: "setlimit",
	OpHashSet: "hset", OpHashSetIfAbsent: "hsetnx", OpHashDelete: "hdel", OpHashIncrBy: "hincrby", OpHashIncrByFloat: "hincrbyfloat",
	OpGetDel: "getdel", OpGetEx: "getex", OpMSetIfAbsent: "msetnx", OpAppend: "append", OpSetRange: "setrange", OpIncrByFloat: "incrbyfloat",
	OpSetBit: "setbit", OpSetExpired: "set", OpCopy: "copy", OpRename: "rename", OpEffects: "eval", OpStoreScript: "script", OpFlushScripts: "script",
	OpExpireHold: "hold-expired", OpExpireKeys: "expired", OpFeedStart: "start", OpRaisesExtended: "raises-extended",
	OpMoveStep: "move", OpCreateSlotTable: "move", OpSlotsOut: "slots-out", OpSlotsIn: "slots-in", OpSlotsReset: "slots-reset",
	OpSealIDs: "seal",
}

// IsEvent reports whether no client sends op.
func (op Op) IsEvent() bool {
	return op == OpExpireHold || op == OpExpireKeys || op == OpSealIDs || getOperation(op).execute == nil
}

// HasAmount reports whether the command has an amount, which may be 0.
func (c *FeedChange) HasAmount() bool {
	fields := getOperation(c.Op).fields
	return c.Amount != 0 || c.Op == OpFeedStart || slices.Contains(fields, fieldAmount) && !slices.Contains(fields, fieldHasLimit)
}

// GetName returns the name that the feed gives to op: that of a client's command in lower case, or of an event.
func (op Op) GetName() string {
	if name := operationNames[op]; name != "" {
		return name
	}
	return strconv.Itoa(int(op))
}
