package defect

// The switches of the payment commands.
const (
	AuthorizeChecksFirstKey = false
	InitIgnoresLowerLimit   = false
	VoidDoesNotBlock        = false
	VoidRefundsCapture      = false
	RefundIgnoresGeneration = false
	SetIgnoresHolds         = false
	ExpiryIgnoresDeadline   = false
	PendingIgnoresHoldKeys  = false
)
