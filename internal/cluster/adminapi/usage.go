package adminapi

const (
	// UsagePath returns a ShardUsage.
	UsagePath = "/v1/slots/usage"
	// MinSlotSize is the least that it lists, so that single small keys decide no placement.
	MinSlotSize = 64 << 10
	// MinSlotLoad is about the least for which it can have enough samples.
	MinSlotLoad = 100
)

// Usage holds estimates from samples. The rates cover up to traffic.MaxSampleAge, and Size omits indexes and request IDs.
type Usage struct {
	Size      int64   `json:"bytes,omitzero"`
	ReadRate  float64 `json:"reads_per_second,omitzero"`
	WriteRate float64 `json:"writes_per_second,omitzero"`
}

// AddUsage adds other to u.
func (u *Usage) AddUsage(other Usage) {
	u.Size, u.ReadRate, u.WriteRate = u.Size+other.Size, u.ReadRate+other.ReadRate, u.WriteRate+other.WriteRate
}

// ComputeLoad returns the rate of reads that would take the same CPU time.
func (u Usage) ComputeLoad() float64 {
	const readsPerWrite = 20 // journal/slot-placement.md
	return u.ReadRate + readsPerWrite*u.WriteRate
}

// SlotUsage is the Usage of one slot.
type SlotUsage struct {
	Slot int `json:"slot"`
	Usage
}

// ShardUsage describes the data of one node, and the requests that it or its machine's gateway has answered.
type ShardUsage struct {
	// Slots has the sizes, and the rates, that rest on enough samples. The other values in it are 0.
	Slots []SlotUsage `json:"slots"`
	// Remainder is the sum of all other sizes and rates.
	Remainder Usage `json:"remainder"`
}
