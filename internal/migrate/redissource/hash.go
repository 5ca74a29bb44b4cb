package redissource

import (
	"context"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// hashesPerPipeline bounds the memory of hashes whose size is not known yet.
const hashesPerPipeline = 64

// describeOtherTypes completes the records at indexes, which are no strings.
func (p *page) describeOtherTypes(ctx context.Context, indexes []int) error {
	pipeline, types, lengths := p.primary.Pipeline(), map[int]*redis.StatusCmd{}, map[int]*redis.IntCmd{}
	for _, index := range indexes {
		types[index], lengths[index] = pipeline.Type(ctx, p.records[index].Key), pipeline.HLen(ctx, p.records[index].Key)
	}
	if err := executePipeline(ctx, pipeline, isWrongType); err != nil {
		return err
	}
	var hashIndexes []int
	for _, index := range indexes {
		if record, name := &p.records[index], types[index].Val(); name == "none" {
			record.IsHash, p.isExpiredHash[index] = true, true // It has expired, and fetchValues omits an empty hash.
		} else if name != kv.TypeHash.String() {
			record.Unsupported = "its type is " + name
		} else if err := migrate.CheckHashLimits(int(lengths[index].Val()), 0); err != nil {
			record.Unsupported = err.Error()
		} else {
			record.IsHash, hashIndexes = true, append(hashIndexes, index)
		}
	}
	for chunk := range slices.Chunk(hashIndexes, hashesPerPipeline) {
		if err := p.describeHashes(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

func (p *page) describeHashes(ctx context.Context, indexes []int) error {
	pipeline, pairs, ttls := p.primary.Pipeline(), map[int]*redis.StringSliceCmd{}, map[int]*redis.IntSliceCmd{}
	for _, index := range indexes {
		pairs[index] = queueHashRead(ctx, pipeline, p.records[index].Key)
	}
	if err := executePipeline(ctx, pipeline, isMissingKey); err != nil {
		return err
	}
	for index, command := range pairs {
		hash, fields := encodeHash(command.Val())
		if err := migrate.CheckHashLimits(len(fields), len(hash)); err != nil {
			p.records[index].Unsupported = err.Error()
		} else if p.valueSizes[index] = len(hash); len(fields) > 0 {
			ttls[index] = pipeline.HPTTL(ctx, p.records[index].Key, fields...)
		} else {
			p.isExpiredHash[index] = true
		}
	}
	// A server without HPTTL has no fields that expire.
	err := executePipeline(ctx, pipeline, func(err error) bool { return redis.HasErrorPrefix(err, "unknown command") })
	for index, command := range ttls {
		const missingFieldTTL = -2
		p.isExpiredHash[index] = slices.Contains(command.Val(), missingFieldTTL)
		if slices.ContainsFunc(command.Val(), func(ttl int64) bool { return ttl >= 0 }) {
			p.records[index].Unsupported = "a field of the hash has a TTL"
		}
	}
	return err
}

// queueHashRead keeps the order of the fields, unlike the library's HGetAll.
func queueHashRead(ctx context.Context, pipeline redis.Pipeliner, key string) *redis.StringSliceCmd {
	command := redis.NewStringSliceCmd(ctx, "hgetall", key)
	_ = pipeline.Process(ctx, command) // It only queues the command.
	return command
}

func encodeHash(pairs []string) (hash kv.Hash, fields []string) {
	for index := 1; index < len(pairs); index += 2 {
		hash, fields = hash.AppendField([]byte(pairs[index-1]), []byte(pairs[index])), append(fields, pairs[index-1])
	}
	return hash, fields
}
