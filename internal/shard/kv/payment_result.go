package kv

// Status is what has become of a request ID. The values are part of the snapshot format.
type Status uint8

// The statuses that OUTCOME reports.
const (
	StatusUnknown Status = iota
	StatusFailed
	StatusDeclined
	StatusApproved
	StatusHeld
	StatusCaptured
	StatusExpired
	StatusVoided
	statusCount
)

var statusNames = [statusCount]string{"unknown", "failed", "declined", "approved", "held", "captured", "expired", "voided"}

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

// HasKey reports whether one of the keys has caused r.
func (r Reason) HasKey() bool { return r != ReasonApproved && r != ReasonVoided }

// Totals are the amounts of a payment, or of one capture or void. They count only what has moved: where the balances
// of a payment differ because some have ended, the largest amount.
type Totals struct {
	Status Status
	// Settled was added to the spent amount and not reversed. Released became available again. Held is still held.
	Settled, Released, Held int64
}

// KeyChange is the effect of a capture or a void on one key.
type KeyChange struct {
	Key []byte
	// HasEnded is true if the balance that the payment charged was set, deleted or has expired. The amounts are then 0.
	HasEnded                           bool
	SpentChange, HeldChange, Available int64
}

// PaymentResult is the part of a Result that only the payment commands have.
type PaymentResult struct {
	// ResultAuthorization sets Reason, and Available for each key.
	Reason    Reason
	Available []int64
	// ResultSettlement sets Totals and Changes. ResultNoHold sets Status.
	Totals
	Changes []KeyChange
	// ResultBalance sets the amounts of Balance.
	Balance Balance
}

// Outcome is the present state of a request ID.
type Outcome struct {
	Totals
	// Amount is what an authorization, a debit or a credit has approved.
	Amount int64
	// Command is the name of the command that has used the ID, in lower case, or empty if none has.
	Command string
}
