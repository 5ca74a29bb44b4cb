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
	// ResultAuthorization sets Result.IsApproved, Reason, Balances, Integer to the approved amount, and Value
	// to a key if Reason.HasKey.
	ResultAuthorization
	// ResultStatus sets Result.Status, and Result.Integer to the amount.
	ResultStatus
	// ResultNotInteger means that the stored value is not a decimal int64. OpAuthorize sets Result.Value to the key.
	ResultNotInteger
	// ResultOverflow means that the new value would not fit an int64.
	ResultOverflow
	// ResultNoKey means that a key to charge or credit does not exist. OpAuthorize sets Result.Value to it.
	ResultNoKey
	// ResultIDConflict means that the request ID was used on this key with another operation or other arguments.
	ResultIDConflict
	// ResultNoHold means that the request ID to capture or raise has Result.Status.
	ResultNoHold
	// ResultOtherKeys means that the hold to raise has other keys or roles.
	ResultOtherKeys
	// ResultInvalid means that Command.Validate refuses the command.
	ResultInvalid
)

// Result is the outcome of one Command.
type Result struct {
	Kind       ResultKind
	Integer    int64
	IsApproved bool
	Reason     Reason
	Status     Status
	// Value and Balances are valid until the next call of State.ApplyCommand. Value may alias the command.
	Value    []byte
	Balances []int64
}

// Status is what has become of a request ID. The values are part of the snapshot format.
type Status uint8

// The statuses that OUTCOME reports.
const (
	StatusUnknown Status = iota
	StatusDeclined
	StatusApproved
	StatusHeld
	StatusCaptured
	StatusExpired
	StatusVoided
	statusCount
)

var statusNames = [statusCount]string{"unknown", "declined", "approved", "held", "captured", "expired", "voided"}

// String returns the name of s in a reply.
func (s Status) String() string { return statusNames[s] }

// Reason explains the decision on an authorization.
type Reason uint8

// The reasons that AUTHORIZE reports.
const (
	ReasonApproved Reason = iota
	ReasonPartial
	ReasonInsufficient
	ReasonBlocked
	ReasonVoided
)

var reasonNames = [...]string{"approved", "partial", "insufficient", "blocked", "voided"}

// String returns the name of r in a reply.
func (r Reason) String() string { return reasonNames[r] }

// HasKey reports whether one of the keys caused r.
func (r Reason) HasKey() bool { return r != ReasonApproved && r != ReasonVoided }
