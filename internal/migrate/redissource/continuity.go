package redissource

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"
)

// primaryStatus is what INFO reports of a server and of the selected database.
type primaryStatus struct {
	runID, role               string
	keyCount, persistentCount int64
	// expiredCount is the number of keys that have expired in any database.
	expiredCount int64
	// expiredFieldCount is that of hash fields. A hash ends with its last field, and expiredCount omits it.
	expiredFieldCount int64
	// primarySinceTime follows the start of the process. It is zero if the process may have been a replica.
	primarySinceTime time.Time
}

func parseStatus(info *redis.InfoCmd, database int) (status primaryStatus, err error) {
	if err := info.Err(); err != nil {
		return status, err
	}
	status.runID, status.role = info.Item("Server", "run_id"), info.Item("Replication", "role")
	// Servers before Redis 7 lack total_net_repl_input_bytes, and CONFIG RESETSTAT clears it. The uptime is rounded either way.
	if seconds, err := strconv.ParseInt(info.Item("Server", "uptime_in_seconds"), 10, 32); err == nil &&
		info.Item("Stats", "total_net_repl_input_bytes") == "0" && info.Item("Replication", "second_repl_offset") == "-1" {
		status.primarySinceTime = time.Now().Add(-time.Duration(seconds-1) * time.Second)
	}
	if status.expiredCount, err = strconv.ParseInt(cmp.Or(info.Item("Stats", "expired_keys"), "0"), 10, 64); err != nil {
		return status, fmt.Errorf("INFO expired_keys: %w", err)
	}
	// The first name is that of Valkey, and the second that of Redis.
	if status.expiredFieldCount, err = strconv.ParseInt(cmp.Or(info.Item("Stats", "expired_fields"), info.Item("Stats", "expired_subkeys"), "0"), 10, 64); err != nil {
		return status, fmt.Errorf("INFO expired_fields or expired_subkeys: %w", err)
	}
	if line := info.Item("Keyspace", fmt.Sprint("db", database)); line != "" {
		var expiringCount int64
		if _, err := fmt.Sscanf(line, "keys=%d,expires=%d", &status.keyCount, &expiringCount); err != nil {
			return status, fmt.Errorf("INFO keyspace has %q: %w", line, err)
		}
		status.persistentCount = status.keyCount - expiringCount
	}
	return status, nil
}

// checkProcess returns an error unless s is of the process of initial, and that is still a primary.
func (s primaryStatus) checkProcess(initial primaryStatus) error {
	switch {
	case s.runID != initial.runID:
		return fmt.Errorf("it has restarted or was replaced during the import: its run_id has changed from %s to %s", initial.runID, s.runID)
	case s.role != initial.role:
		return fmt.Errorf("its role has changed from %s to %s during the import", initial.role, s.role)
	}
	return nil
}

// checkKeyCounts returns an error if s has fewer keys than initial, other than by expiry. The comparison cannot report those keys.
func (s primaryStatus) checkKeyCounts(initial primaryStatus) error {
	lostCount := max(initial.persistentCount-s.persistentCount, initial.keyCount-s.keyCount-max(s.expiredCount-initial.expiredCount, 0))
	if lostCount -= max(s.expiredFieldCount-initial.expiredFieldCount, 0); lostCount > 0 {
		return fmt.Errorf("at least %d of its %d keys were deleted, evicted, moved or given a TTL during the import; stop the writers of the source", lostCount, initial.keyCount)
	}
	return nil
}

// dialSameProcess returns a client that refuses a connection to another process than that of initial. The library reconnects silently.
func dialSameProcess(settings redis.Options, initial primaryStatus) *redis.Client {
	settings.OnConnect = func(ctx context.Context, connection *redis.Conn) error {
		info := redis.NewInfoCmd(ctx, "info")
		_ = connection.Process(ctx, info) // parseStatus returns the error.
		status, err := parseStatus(info, settings.DB)
		return cmp.Or(err, status.checkProcess(initial))
	}
	return redis.NewClient(&settings)
}
