package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// FeedRecord is what one command or transaction has changed. docs/change-feed.md describes its fields. Strings may hold any bytes.
type FeedRecord struct {
	// Timestamp is the commit timestamp, in Unix microseconds. It does not decrease along the records of a key, and is 0 before feature version 6.
	Timestamp int64 `json:"timestamp,omitzero"`
	// UnixMilliseconds is Timestamp in milliseconds, or else the leader's wall time.
	UnixMilliseconds    int64  `json:"time_ms,omitzero"`
	LogTimeMilliseconds int64  `json:"log_time_ms,omitzero"`
	User                string `json:"user,omitzero"`
	// FeedCommand has only the Command "exec" if there are Steps.
	FeedCommand
	Steps   []FeedCommand `json:"steps,omitzero"`
	Effects []FeedEffect  `json:"effects,omitzero"`
}

// FeedCommand is a command or an event, with its outcome.
type FeedCommand struct {
	Command   string `json:"command,omitzero"`
	Key       string `json:"key,omitzero"`
	RequestID string `json:"request_id,omitzero"`
	TargetID  string `json:"target_id,omitzero"`
	Amount    int64  `json:"amount,omitzero"`
	// Outcome is ok, approved, declined or failed.
	Outcome        string `json:"outcome,omitzero"`
	Reason         string `json:"reason,omitzero"`
	ReasonKey      string `json:"reason_key,omitzero"`
	ApprovedAmount int64  `json:"approved_amount,omitzero"`
	Available      int64  `json:"available,omitzero"`
	FeedTotals
}

// FeedTotals holds the amounts of a capture, a void or an expiry, or those of a whole hold.
type FeedTotals struct {
	Status   string `json:"status,omitzero"`
	Settled  int64  `json:"settled,omitzero"`
	Released int64  `json:"released,omitzero"`
	Held     int64  `json:"held,omitzero"`
}

// FeedEffect is the new state of a key or a hold.
type FeedEffect struct {
	// Effect is put, ttl, delete or expire for a key, and hold or end-hold for a hold.
	Effect string `json:"effect,omitzero"`
	// Step is an index of FeedRecord.Steps.
	Step            int    `json:"step,omitzero"`
	Key             string `json:"key,omitzero"`
	Value           string `json:"value,omitzero"`
	TTLMilliseconds *int64 `json:"ttl_ms,omitzero"`
	// Fields replaces Value for a hash.
	Fields []FeedField `json:"fields,omitzero"`
	// Balance is nil unless the key holds an integer, and Previous unless it did before.
	Balance  *FeedBalance `json:"balance,omitzero"`
	Previous *FeedBalance `json:"previous,omitzero"`
	HoldID   string       `json:"hold_id,omitzero"`
	FeedTotals
}

// FeedField is a field of a hash.
type FeedField struct {
	Field string `json:"field,omitzero"`
	Value string `json:"value,omitzero"`
}

// FeedBalance holds the amounts of BALANCE.
type FeedBalance struct {
	Limit     int64 `json:"limit"`
	Spent     int64 `json:"spent"`
	Held      int64 `json:"held"`
	Available int64 `json:"available"`
}

// binaryMembers holds the members of any object of a record that are in base64.
type binaryMembers struct {
	Key       []byte `json:"key_base64"`
	Value     []byte `json:"value_base64"`
	Field     []byte `json:"field_base64"`
	RequestID []byte `json:"request_id_base64"`
	TargetID  []byte `json:"target_id_base64"`
	HoldID    []byte `json:"hold_id_base64"`
	ReasonKey []byte `json:"reason_key_base64"`
	// PackedFields holds the names and values of a hash, each after its length.
	PackedFields []byte          `json:"packed_fields_base64"`
	Steps        []binaryMembers `json:"steps"`
	Effects      []binaryMembers `json:"effects"`
	Fields       []binaryMembers `json:"fields"`
}

// DecodeRecord decodes an entry of FollowFeed.
func (e FeedEntry) DecodeRecord() (record FeedRecord, err error) {
	var binary binaryMembers
	if err = json.Unmarshal(e.Data, &record); err == nil && bytes.Contains(e.Data, []byte(`_base64"`)) {
		err = json.Unmarshal(e.Data, &binary)
	}
	if err != nil {
		return FeedRecord{}, fmt.Errorf("leasekv: decode feed record %s: %w", e.ID, err)
	}
	binary.completeCommand(&record.FeedCommand)
	for index, step := range binary.Steps {
		step.completeCommand(&record.Steps[index])
	}
	for index, effect := range binary.Effects {
		if err := effect.completeEffect(&record.Effects[index]); err != nil {
			return FeedRecord{}, fmt.Errorf("leasekv: decode effect %d of feed record %s: %w", index, e.ID, err)
		}
	}
	return record, nil
}

func setIfPresent(target *string, value []byte) { *target = cmp.Or(string(value), *target) }

func (b *binaryMembers) completeCommand(command *FeedCommand) {
	setIfPresent(&command.Key, b.Key)
	setIfPresent(&command.RequestID, b.RequestID)
	setIfPresent(&command.TargetID, b.TargetID)
	setIfPresent(&command.ReasonKey, b.ReasonKey)
}

func (b *binaryMembers) completeEffect(effect *FeedEffect) error {
	setIfPresent(&effect.Key, b.Key)
	setIfPresent(&effect.Value, b.Value)
	setIfPresent(&effect.HoldID, b.HoldID)
	for index, field := range b.Fields {
		setIfPresent(&effect.Fields[index].Field, field.Field)
		setIfPresent(&effect.Fields[index].Value, field.Value)
	}
	reader := wire.NewReader(b.PackedFields)
	for reader.Len() > 0 {
		effect.Fields = append(effect.Fields, FeedField{Field: string(reader.ReadBytes()), Value: string(reader.ReadBytes())})
	}
	return reader.Finish()
}
