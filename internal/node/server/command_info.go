package server

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

type infoField struct {
	name  string
	value any
}

type infoSection struct {
	title  string
	fields []infoField
}

var lineBreakEscaper = strings.NewReplacer("\r", `\r`, "\n", `\n`)

func appendInfoFields(text []byte, fields []infoField) []byte {
	for _, field := range fields {
		text = fmt.Appendf(text, "%s:%s\r\n", field.name, lineBreakEscaper.Replace(fmt.Sprint(field.value)))
	}
	return text
}

func answerInfo(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	isRequested := func(name string) bool {
		return slices.ContainsFunc(arguments[1:], func(argument []byte) bool { return isKeyword(argument, name) })
	}
	includesAll := len(arguments) == 1 || isRequested("default") || isRequested("all") || isRequested("everything")
	var sections [][]byte
	for _, section := range c.server.listInfoSections() {
		if includesAll || isRequested(strings.ToLower(section.title)) {
			sections = append(sections, appendInfoFields([]byte("# "+section.title+"\r\n"), section.fields))
		}
	}
	return resp.AppendBulk(output, bytes.Join(sections, []byte("\r\n"))), nil
}

func (s *Server) listInfoSections() []infoSection {
	status, counters, hintCounters := s.replica.GetStatus(), s.counters, s.options.Hints.GetCounters()
	keys := s.replica.GetState().GetKeyStatistics()
	nodeRole := "slave"
	if s.isMaster() {
		nodeRole = "master"
	}
	return []infoSection{
		{"Server", []infoField{
			{"server_name", serverName}, {"redis_version", redisVersion}, {"redis_mode", "cluster"},
			{"process_id", os.Getpid()}, {"data_dir", s.options.DataDirectory}, {"tcp_port", s.self.clientPort},
			{"uptime_in_seconds", int64(time.Since(s.startTime).Seconds())},
		}},
		{"Clients", []infoField{
			{"connected_clients", counters.ConnectedClients}, {"maxclients", s.options.MaxConnections},
			{"client_buffer_bytes", counters.BufferBytes},
		}},
		{"Memory", []infoField{{"used_memory", status.MemoryBytes}, {"maxmemory", s.options.Cluster.MemoryLimit}}},
		// A node that is loading holds or redirects requests, so clients need not wait for it.
		{"Persistence", []infoField{{"loading", 0}}},
		{"Stats", []infoField{
			{"total_connections_received", counters.AcceptedConnections}, {"rejected_connections", counters.RefusedConnections},
			{"evicted_clients", counters.EvictedConnections}, {"lease_reads", counters.LeaseReads},
			{"quorum_reads", counters.QuorumReads}, {"refused_reads", counters.RefusedReads},
			{"applied_writes", counters.AppliedWrites}, {"refused_writes", counters.RefusedWrites},
			{"uncertain_writes", counters.UncertainWrites}, {"redirects", counters.Redirects},
			{"invalid_requests", counters.InvalidRequests},
			{"hint_messages_sent", hintCounters.SentMessages}, {"hint_bytes_sent", hintCounters.SentBytes},
			{"hint_messages_received", hintCounters.ReceivedMessages}, {"hint_messages_retried", hintCounters.RetriedMessages},
		}},
		{"Replication", []infoField{
			{"role", nodeRole}, {"raft_role", status.Role}, {"term", status.Term}, {"leader_id", status.Leader},
			{"commit_index", status.CommitIndex}, {"applied_index", status.AppliedIndex},
			{"lease_remaining_ms", status.LeaseRemaining.Milliseconds()}, {"read_mode", s.options.Cluster.GetReadMode()},
		}},
		{"Cluster", []infoField{
			{"cluster_enabled", 1}, {"cluster_id", s.options.Cluster.ID}, {"node_id", s.self.id}, {"shard", s.self.shard},
			{"origin_id", status.GetHistory().Origin}, {"backup_source", status.GetHistory().BackupSource},
			{"clock_ms", readDeadlineClock()},
			{"request_id_retention_ms", s.options.GetRetention().Milliseconds()},
		}},
		{"Keyspace", []infoField{{"db0", fmt.Sprintf("keys=%d,expires=%d,avg_ttl=%d", keys.KeyCount, keys.ExpiringCount, keys.ComputeMeanTTL().Milliseconds())}}},
	}
}

func (s *Server) listSettings() []infoField {
	cluster := s.options.Cluster
	return []infoField{
		// The first three describe the log in the terms that Redis tools ask for.
		{"save", ""}, {"appendonly", "yes"}, {"appendfsync", "always"},
		{"cluster-enabled", "yes"}, {"databases", 1}, {"maxclients", s.options.MaxConnections},
		{"maxmemory", cluster.MemoryLimit}, {"maxmemory-policy", "noeviction"}, {"read_mode", cluster.GetReadMode()},
		{"request_timeout", cluster.RequestTimeout}, {"request_id_retention", cluster.ComputeEffectiveRetention()},
	}
}

func answerConfigGet(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	patterns := arguments[2:]
	for _, pattern := range patterns {
		if err := checkPatternSize(pattern); err != nil {
			return nil, err
		}
	}
	settings := slices.DeleteFunc(c.server.listSettings(), func(setting infoField) bool {
		return !slices.ContainsFunc(patterns, func(pattern []byte) bool { return matchGlob(bytes.ToLower(pattern), []byte(setting.name)) })
	})
	output = resp.AppendMapHeader(output, c.version, len(settings))
	for _, setting := range settings {
		output = appendTextField(output, setting.name, fmt.Sprint(setting.value))
	}
	return output, nil
}

func answerCommandCount(_ *connection, output []byte, _ [][]byte) ([]byte, error) {
	return resp.AppendInteger(output, int64(len(commands))), nil
}

// answerCommandInfo answers COMMAND and COMMAND INFO [name ...].
func answerCommandInfo(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	if len(arguments) <= 2 {
		output = resp.AppendArrayHeader(output, len(commands))
		for index := range commands {
			output = commands[index].appendDescription(output)
		}
		return output, nil
	}
	output = resp.AppendArrayHeader(output, len(arguments)-2)
	for _, name := range arguments[2:] {
		if found := findCommand(name); found != nil {
			output = found.appendDescription(output)
		} else {
			output = resp.AppendNull(output, c.version)
		}
	}
	return output, nil
}

var roleCategories = [...]string{roleConnect: "@connection", roleRead: "@read", roleWrite: "@write", roleAdmin: "@admin"}

// appendDescription appends the ten fields of Redis 7. The last three (tips, key specifications and
// subcommands) are empty.
func (c *command) appendDescription(output []byte) []byte {
	flag := "fast"
	if c.read != nil {
		flag = "readonly"
	} else if c.parseWrite != nil {
		flag = "write"
	}
	output = resp.AppendInteger(resp.AppendBulk(resp.AppendArrayHeader(output, 10), c.name), int64(c.arity))
	output = resp.AppendSimpleString(resp.AppendArrayHeader(output, 1), flag)
	for _, position := range [...]int{c.keys.first, c.keys.last, c.keys.step} {
		output = resp.AppendInteger(output, int64(position))
	}
	output = resp.AppendSimpleString(resp.AppendArrayHeader(output, 1), roleCategories[c.role])
	for range 3 {
		output = resp.AppendArrayHeader(output, 0)
	}
	return output
}
