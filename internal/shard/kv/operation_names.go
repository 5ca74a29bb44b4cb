package kv

import "strconv"

var operationNames = [len(operations)]string{
	OpSet: "set", OpSetOnce: "set", OpSetBalance: "set", OpMSet: "mset", OpDel: "del", OpDelIfEq: "delifeq", OpIncrBy: "incrby",
	OpExpire: "expire", OpPersist: "persist", OpDebit: "debit", OpCredit: "credit", OpTransaction: "exec",
	OpAuthorize: "authorize", OpCapture: "capture", OpVoid: "void", OpSetLimit: "setlimit",
	OpHashSet: "hset", OpHashSetIfAbsent: "hsetnx", OpHashDelete: "hdel", OpHashIncrBy: "hincrby", OpHashIncrByFloat: "hincrbyfloat",
	OpGetDel: "getdel", OpGetEx: "getex", OpMSetIfAbsent: "msetnx", OpAppend: "append", OpSetRange: "setrange", OpIncrByFloat: "incrbyfloat",
	OpSetExpired: "set", OpCopy: "copy", OpRename: "rename", OpEffects: "eval", OpStoreScript: "script", OpFlushScripts: "script",
	OpExpireHold: "hold-expired", OpExpireKeys: "expired", OpFeedStart: "start",
}

// GetName returns the name that the feed gives to op: that of a client's command in lower case, or of an event.
func (op Op) GetName() string {
	if name := operationNames[op]; name != "" {
		return name
	}
	return strconv.Itoa(int(op))
}
