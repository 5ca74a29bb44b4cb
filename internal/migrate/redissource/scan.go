package redissource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
)

const (
	scanCount = 2000
	// maxFetchSize bounds the values that one pipeline requests, in bytes.
	maxFetchSize = 4 << 20
	// maxListedCount bounds the unsupported keys that an error names.
	maxListedCount = 10
)

// page is the keys of one SCAN reply, without their values.
type page struct {
	primary     *redis.Client
	records     []migrate.Record
	valueSizes  []int
	start, next migrate.Position
	// ttlLatency is the most by which the ExpiryTime of a record is late.
	ttlLatency time.Duration
	// isExpiredHash is parallel to records. It marks the hashes that had no field, or lost one, while they were read.
	isExpiredHash []bool
}

// forEachPage visits the pages from position on. Its partition is the index of a primary, and its offset a cursor.
func (s *Source) forEachPage(ctx context.Context, position migrate.Position, visit func(page) error) error {
	for ; position.Partition < uint(len(s.primaries)); position = (migrate.Position{Partition: position.Partition + 1}) {
		primary := s.primaries[position.Partition]
		err := scanPrimary(ctx, primary, s.initialStatuses[position.Partition], position, visit)
		if redis.HasErrorPrefix(err, "MOVED") || redis.HasErrorPrefix(err, "ASK") {
			err = fmt.Errorf("%w; wait for the end of its resharding or failover", err)
		}
		if err != nil {
			return fmt.Errorf("source %s: %w", primary.Options().Addr, err)
		}
	}
	return s.checkPrimaries(ctx)
}

// scanPrimary compares the keys without a TTL in a whole iteration with the count of INFO. A server whose writes are paused
// counts the expired keys, which SCAN omits. SCAN can repeat keys, so only a lower count is an error.
func scanPrimary(ctx context.Context, primary *redis.Client, initial primaryStatus, start migrate.Position, visit func(page) error) error {
	var scannedCount int64
	for position := start; position.Partition == start.Partition; {
		keys, cursor, err := primary.Scan(ctx, position.Offset, "", scanCount).Result()
		if err != nil {
			return err
		}
		current := page{primary: primary, start: position}
		if position.Offset = cursor; cursor == 0 {
			position.Partition++
		}
		current.next = position
		if err := current.describeKeys(ctx, keys); err != nil {
			return err
		}
		for _, record := range current.records {
			if record.ExpiryTime.IsZero() {
				scannedCount++
			}
		}
		if err := visit(current); err != nil {
			return err
		}
	}
	status, err := parseStatus(primary.InfoMap(ctx), primary.Options().DB)
	err = cmp.Or(err, status.checkProcess(initial), status.checkKeyCounts(initial))
	if err == nil && start.Offset == 0 && scannedCount < status.persistentCount {
		err = fmt.Errorf("SCAN returned %d keys without a TTL, but INFO counts %d; stop the writers of the source", scannedCount, status.persistentCount)
	}
	return err
}

// executePipeline returns the first error that isExpected does not accept.
func executePipeline(ctx context.Context, pipeline redis.Pipeliner, isExpected func(error) bool) error {
	commands, err := pipeline.Exec(ctx)
	for _, command := range commands {
		if err == nil || isExpected(err) {
			err = command.Err()
		}
	}
	if isExpected(err) {
		return nil
	}
	return err
}

func isWrongType(err error) bool { return redis.HasErrorPrefix(err, "WRONGTYPE") }

func isMissingKey(err error) bool { return errors.Is(err, redis.Nil) }

// describeKeys reads the sizes and expiry times. It uses PTTL, so the source's wall clock need not agree with ours.
func (p *page) describeKeys(ctx context.Context, keys []string) error {
	pipeline := p.primary.Pipeline()
	sizes, ttls := make([]*redis.IntCmd, len(keys)), make([]*redis.IntCmd, len(keys))
	for index, key := range keys {
		// The library's PTTL returns a time.Duration, which a TTL of centuries overflows.
		sizes[index], ttls[index] = pipeline.StrLen(ctx, key), redis.NewIntCmd(ctx, "pttl", key)
		_ = pipeline.Process(ctx, ttls[index]) // It only queues the command.
	}
	requestTime := time.Now()
	if err := executePipeline(ctx, pipeline, isWrongType); err != nil {
		return err
	}
	now := time.Now()
	p.ttlLatency = now.Sub(requestTime)
	var otherIndexes []int
	for index, key := range keys {
		const missingKeyTTL, maxMilliseconds = -2, 1 << 43
		if ttls[index].Val() == missingKeyTTL {
			continue
		}
		record, size := migrate.Record{Key: key}, int(sizes[index].Val())
		ttl := time.Duration(min(ttls[index].Val(), maxMilliseconds)) * time.Millisecond
		if ttl >= 0 {
			record.ExpiryTime = now.Add(ttl)
		}
		if err := migrate.CheckLimits(len(key), size, ttl); err != nil {
			record.Unsupported = err.Error()
		} else if isWrongType(sizes[index].Err()) {
			otherIndexes = append(otherIndexes, len(p.records))
		}
		p.records, p.valueSizes = append(p.records, record), append(p.valueSizes, size)
	}
	p.isExpiredHash = make([]bool, len(p.records))
	return p.describeOtherTypes(ctx, otherIndexes)
}

// CheckRecords implements migrate.Source.
func (s *Source) CheckRecords(ctx context.Context, addProgress func(int)) (migrate.Inventory, error) {
	inventory := migrate.Inventory{Identity: s.identity, Location: fmt.Sprint("database ", s.seed.DB, " at ", s.seed.Addr), Keys: new(migrate.KeySet)}
	for _, status := range s.initialStatuses {
		inventory.PersistentCount += status.persistentCount
	}
	if len(s.initialStatuses) == 1 { // A resharding changes the identity of a cluster without a restart.
		inventory.IdentityTime = s.initialStatuses[0].primarySinceTime
	}
	var examples strings.Builder
	unsupportedCount := 0
	err := s.forEachPage(ctx, migrate.Position{}, func(current page) error {
		inventory.RecordCount += int64(len(current.records))
		addProgress(len(current.records))
		for index, record := range current.records {
			if record.Unsupported == "" {
				if current.isExpiredHash[index] {
					continue
				}
				if !record.ExpiryTime.IsZero() {
					record.ExpiryTime = record.ExpiryTime.Add(-current.ttlLatency)
				}
				inventory.Keys.AddKey(record.Key, record.ExpiryTime)
				continue
			}
			if unsupportedCount++; unsupportedCount <= maxListedCount {
				fmt.Fprintf(&examples, "\nkey %.64q: %s", migrate.MaskDigits(record.Key), record.Unsupported)
			}
		}
		return nil
	})
	if err == nil && unsupportedCount > 0 && !s.options.SkipsUnsupported {
		err = fmt.Errorf("%d of the source's %d keys cannot be stored; --skip-unsupported imports the others%s", unsupportedCount, inventory.RecordCount, &examples)
	}
	return inventory, err
}

// ReadRecords implements migrate.Source.
func (s *Source) ReadRecords(ctx context.Context, start migrate.Position, visit migrate.Visitor) error {
	return s.forEachPage(ctx, start, func(current page) error {
		first, size := 0, 0
		for index, valueSize := range current.valueSizes {
			if size += valueSize; size < maxFetchSize && index < len(current.records)-1 {
				continue
			}
			records, err := fetchValues(ctx, current.primary, current.records[first:index+1])
			if err != nil {
				return err
			}
			if index == len(current.records)-1 {
				return visit(records, current.next, current.next)
			}
			if err := visit(records, current.start, current.next); err != nil {
				return err
			}
			first, size = index+1, 0
		}
		return visit(nil, current.next, current.next)
	})
}

// fetchValues returns those of records that still exist, with their values.
func fetchValues(ctx context.Context, primary *redis.Client, records []migrate.Record) ([]migrate.Record, error) {
	pipeline, values := primary.Pipeline(), make([]redis.Cmder, len(records))
	for index, record := range records {
		if record.Unsupported == "" && record.IsHash {
			values[index] = queueHashRead(ctx, pipeline, record.Key)
		} else if record.Unsupported == "" {
			values[index] = pipeline.Get(ctx, record.Key)
		}
	}
	if err := executePipeline(ctx, pipeline, isMissingKey); err != nil {
		return nil, err
	}
	existing := records[:0]
	for index, record := range records {
		exists := true
		switch value := values[index].(type) {
		case *redis.StringCmd:
			record.Value, exists = value.Val(), value.Err() == nil
		case *redis.StringSliceCmd:
			hash, _ := encodeHash(value.Val())
			record.Value, exists = string(hash), len(hash) > 0
		}
		if exists {
			existing = append(existing, record)
		}
	}
	return existing, nil
}
