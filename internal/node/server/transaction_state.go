package server

import "github.com/bellhaven-pay/leasekv/internal/protocol/wire"

// appendTransaction encodes t, which has no unanswered WATCH, for the successor of a gateway.
func appendTransaction(buffer []byte, t *transaction) []byte {
	buffer = wire.AppendBool(buffer, t.isAborted || t.refusal != nil || t.hasRefusedCommand)
	buffer = wire.AppendUint(wire.AppendUint(buffer, min(t.commandCount, maxTransactionCommands)), min(t.size, maxTransactionSize))
	buffer = appendArgumentList(wire.AppendBytes(buffer, t.dataCommands), t.watches.appendArguments(nil))
	buffer = wire.AppendUint(buffer, len(t.localCommands))
	for _, local := range t.localCommands {
		buffer = appendArgumentList(wire.AppendUint(buffer, local.index), local.arguments)
	}
	return buffer
}

// readTransaction aborts a transaction that has a local command which this release lacks.
func readTransaction(reader *wire.Reader) *transaction {
	t := &transaction{isAborted: reader.ReadBool(), commandCount: int(reader.ReadBounded(maxTransactionCommands)), size: int(reader.ReadBounded(maxTransactionSize))}
	t.dataCommands = append(t.dataCommands, reader.ReadBytes()...)
	for pairs := readArgumentList(reader); len(pairs) >= 2; pairs = pairs[2:] {
		if t.watches.addKeys(pairs[:1]); len(pairs[1]) > 0 {
			t.watches.revisions[string(pairs[0])] = pairs[1]
		}
	}
	for range reader.ReadBounded(maxTransactionCommands) {
		local := localCommand{index: int(reader.ReadBounded(maxTransactionCommands)), arguments: readArgumentList(reader)}
		if len(local.arguments) > 0 {
			local.command, _ = resolveCommand(findCommand(local.arguments[0]), local.arguments) // nil after an error
		}
		t.addLocalCommand(local)
		t.isAborted = t.isAborted || local.command == nil || local.command.answer == nil
	}
	return t
}

func appendArgumentList(buffer []byte, arguments [][]byte) []byte {
	buffer = wire.AppendUint(buffer, len(arguments))
	for _, argument := range arguments {
		buffer = wire.AppendBytes(buffer, argument)
	}
	return buffer
}

func readArgumentList(reader *wire.Reader) (arguments [][]byte) {
	for range reader.ReadBounded(maxTransactionSize) {
		arguments = append(arguments, reader.ReadBytes())
	}
	return cloneArguments(arguments)
}
