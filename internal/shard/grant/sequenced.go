package grant

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func appendPermit(buffer []byte, permit *raft.Permit) []byte {
	if buffer = wire.AppendUint(buffer, permit.Number); permit.Number == 0 {
		return buffer
	}
	buffer = wire.AppendBool(wire.AppendUint(wire.AppendUint(buffer, permit.Retention), uint64(permit.FeatureVersion)), permit.IsAnnotated)
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, permit.TargetSlots), permit.Position), permit.Time)
	buffer = wire.AppendUint(wire.AppendUint(buffer, permit.Lifetime), math.Float64bits(permit.MaxClockDrift))
	return binary.AppendVarint(binary.AppendVarint(buffer, int64(permit.Reading.Raw)), int64(permit.Reading.Boot))
}

func readDuration(fields *wire.Reader) time.Duration {
	return time.Duration(fields.ReadBounded(math.MaxInt64))
}

func readPermit(fields *wire.Reader) (permit raft.Permit) {
	if permit.Number = fields.ReadUint(); permit.Number == 0 {
		return permit
	}
	permit.Retention, permit.FeatureVersion, permit.IsAnnotated = readDuration(fields), raft.FeatureVersion(fields.ReadUint()), fields.ReadBool()
	permit.TargetSlots, permit.Position, permit.Time = uint32(fields.ReadBounded(math.MaxUint32)), fields.ReadUint(), raft.LogTime(readDuration(fields))
	permit.Lifetime, permit.MaxClockDrift = readDuration(fields), math.Float64frombits(fields.ReadUint())
	permit.Reading = clock.Reading{Raw: clock.Instant(fields.ReadInt()), Boot: clock.Instant(fields.ReadInt())}
	return permit
}

// AppendResults appends the encoding that the ring of results holds. results is that of raft.Grant.PublishResults.
func AppendResults(buffer []byte, id ID, results []byte) []byte {
	return sealFields(append(buffer, results...), len(buffer), id)
}

// OpenResults returns a reader of the results in data.
func OpenResults(data []byte, id ID) wire.Reader { return openFields(data, id) }

// Result is the outcome of one command of a sequenced entry.
type Result struct {
	Index raft.Index
	// Status is not readlink.StatusUnavailable.
	Status readlink.Status
	Reply  []byte
}

// AppendResult appends the argument of ReadResult.
func AppendResult(buffer []byte, result Result) []byte {
	return wire.AppendBytes(wire.AppendUint(wire.AppendUint(buffer, result.Index), result.Status), result.Reply)
}

// ReadResult returns a Result that aliases the data of results.
func ReadResult(results *wire.Reader) Result {
	return Result{Index: readIndex(results), Status: readlink.Status(results.ReadBounded(uint64(readlink.StatusUncertain))), Reply: results.ReadBytes()}
}
