package kv

// ResultKind says how to interpret a Result.
type ResultKind uint8

// The kinds from ResultNotInteger onward are errors; such a command has changed no key. A remembered error of a
// payment operation sets Result.Payment, and Result.Integer to the index of the key that has caused it, or else 0.
const (
	ResultOK ResultKind = iota
	ResultNil
	// ResultInteger sets Result.Integer.
	ResultInteger
	// ResultBulk sets Result.Value.
	ResultBulk
	// ResultDecision sets Result.IsApproved, and Result.Integer to the remaining amount.
	ResultDecision
	// ResultAuthorization sets Result.IsApproved, Payment, Integer to the approved amount, and Value to a key if Reason.HasKey.
	ResultAuthorization
	// ResultSettlement and ResultBalance set Result.Payment.
	ResultSettlement
	ResultBalance
	// ResultNotInteger means that the stored value is not a decimal int64.
	ResultNotInteger
	// ResultOverflow means that the new value would not fit an int64.
	ResultOverflow
	// ResultNoKey means that a key to charge or credit does not exist.
	ResultNoKey
	// ResultIDConflict means that the request ID was used on this key with another operation or other arguments.
	ResultIDConflict
	// ResultHeld means that the command would replace or delete a key with open holds.
	ResultHeld
	// ResultNoHold means that the status of the request ID forbids its capture or raise.
	ResultNoHold
	// ResultOtherKeys means that the hold to raise has other keys or roles.
	ResultOtherKeys
	// ResultNotVoidable means that the request ID to void is neither an authorization nor a debit.
	ResultNotVoidable
	// ResultUntrackedDebit means that the debit to void precedes raft.FeatureVersionPayments or may have a truncated generation, so its balance is unknown.
	ResultUntrackedDebit
	// ResultInvalid means that Command.Validate refuses the command.
	ResultInvalid
	// ResultWrongType means that the key has another type than the command needs.
	ResultWrongType
	// ResultNotFloat means that the stored value or the increment is no number, and ResultNotFinite that their sum is none.
	ResultNotFloat
	ResultNotFinite
	// ResultFieldNotInteger and ResultFieldNotFloat describe the value of a hash's field.
	ResultFieldNotInteger
	ResultFieldNotFloat
	// ResultValueTooLarge and ResultHashTooLarge mean that the new value would exceed a limit.
	ResultValueTooLarge
	ResultHashTooLarge
	// ResultConflict means that a key of OpEffects is not as the leader has predicted.
	ResultConflict
	// ResultMoved means that the shard does not serve the slot of a key. Any command can return it, and it is never remembered.
	ResultMoved
	// ResultForbidden means that the payment has a key outside Command.KeyAccess. It is never remembered.
	ResultForbidden
)

// Result is the outcome of one Command.
type Result struct {
	Kind       ResultKind
	Integer    int64
	IsApproved bool
	// Value and Payment are valid until the next call of State.ApplyCommand, RunMaintenance or Close.
	Value   []byte
	Payment *PaymentResult
}
