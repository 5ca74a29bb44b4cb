package kv

// ResultKind says how to interpret a Result.
type ResultKind uint8

// The kinds from ResultNotInteger onward are errors; such a command has changed no key.
const (
	ResultOK ResultKind = iota
	ResultNil
	// ResultInteger sets Result.Integer.
	ResultInteger
	// ResultBulk sets Result.Value.
	ResultBulk
	// ResultDecision sets Result.IsApproved, and Result.Integer to the remaining amount.
	ResultDecision
	// ResultNotInteger means that the stored value is not a decimal int64.
	ResultNotInteger
	// ResultOverflow means that the new value would not fit an int64.
	ResultOverflow
	// ResultNoKey means that the key of a debit or credit does not exist.
	ResultNoKey
	// ResultIDConflict means that the request ID was used on this key with another operation or amount.
	ResultIDConflict
	// ResultInvalid means that Command.Validate refuses the command.
	ResultInvalid
)

// Result is the outcome of one Command.
type Result struct {
	Kind       ResultKind
	Integer    int64
	IsApproved bool
	// Value is valid until the next call of State.ApplyCommand, RunMaintenance or Close.
	Value []byte
}
