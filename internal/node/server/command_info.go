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

// InfoField is a name and a value, which is formatted with fmt.Sprint.
type InfoField = [2]any

// InfoSection is a section of INFO.
type InfoSection struct {
	Title  string
	Fields []InfoField
}

var lineBreakEscaper = strings.NewReplacer("\r", `\r`, "\n", `\n`)

func appendInfoFields(text []byte, fields []InfoField) []byte {
	for _, field := range fields {
		text = fmt.Appendf(text, "%s:%s\r\n", field[0], lineBreakEscaper.Replace(fmt.Sprint(field[1])))
	}
	return text
}

func answerInfo(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	isRequested := func(name string) bool {
		return slices.ContainsFunc(arguments[1:], func(argument []byte) bool { return isKeyword(argument, name) })
	}
	includesAll := len(arguments) == 1 || isRequested("default") || isRequested("all") || isRequested("everything")
	var sections [][]byte
	for _, section := range c.listInfoSections() {
		if includesAll || isRequested(strings.ToLower(section.Title)) {
			sections = append(sections, appendInfoFields([]byte("# "+section.Title+"\r\n"), section.Fields))
		}
	}
	return resp.AppendBulk(output, bytes.Join(sections, []byte("\r\n"))), nil
}

func (c *connection) listInfoSections() []InfoSection {
	s, counters, role := c.server, c.server.sumCounters(), "slave"
	if s.backend.IsMaster() {
		role = "master"
	}
	sections := []InfoSection{
		{"Server", []InfoField{
			{"server_name", serverName}, {"redis_version", redisVersion}, {"redis_mode", c.getServerMode()},
			{"process_id", os.Getpid()}, {"tcp_port", c.getOwnEndpoint().clientPort},
			{"uptime_in_seconds", int64(time.Since(s.startTime).Seconds())},
		}},
		{"Clients", []InfoField{
			{"connected_clients", counters.ConnectedClients}, {"maxclients", s.getTotalConnectionLimit()},
			{"client_buffer_bytes", counters.BufferBytes},
		}},
		{"Memory", nil},
		// A node that is loading holds or redirects requests, so clients need not wait for it.
		{"Persistence", []InfoField{{"loading", 0}}},
		{"Stats", []InfoField{
			{"total_connections_received", counters.AcceptedConnections}, {"rejected_connections", counters.RefusedConnections},
			{"evicted_clients", counters.EvictedConnections}, {"invalid_requests", counters.InvalidRequests},
		}},
		{"Replication", []InfoField{{"role", role}}},
		{"Cluster", []InfoField{{"cluster_enabled", 1}, {"clock_ms", readDeadlineClock()}}},
	}
	for _, added := range s.backend.ListInfoSections() {
		if index := slices.IndexFunc(sections, func(section InfoSection) bool { return section.Title == added.Title }); index >= 0 {
			sections[index].Fields = append(sections[index].Fields, added.Fields...)
		} else {
			sections = append(sections, added)
		}
	}
	return sections
}

func (s *Server) listSettings() []InfoField {
	return append([]InfoField{
		// The first three describe the log in the terms that Redis tools ask for.
		{"save", ""}, {"appendonly", "yes"}, {"appendfsync", "always"},
		{"cluster-enabled", "yes"}, {"databases", 1}, {"maxclients", s.getTotalConnectionLimit()},
	}, s.backend.ListSettings()...)
}

func answerConfigGet(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	patterns := arguments[2:]
	for _, pattern := range patterns {
		if err := checkPatternSize(pattern); err != nil {
			return nil, err
		}
	}
	settings := slices.DeleteFunc(c.server.listSettings(), func(setting InfoField) bool {
		return !slices.ContainsFunc(patterns, func(pattern []byte) bool { return matchGlob(bytes.ToLower(pattern), fmt.Append(nil, setting[0])) })
	})
	output = resp.AppendMapHeader(output, c.version, len(settings))
	for _, setting := range settings {
		output = appendTextField(output, fmt.Sprint(setting[0]), fmt.Sprint(setting[1]))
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

var roleCategories = [...]string{roleConnect: "@connection", roleRead: "@read", roleFeed: "@stream", roleWrite: "@write", roleAdmin: "@admin"}

// appendDescription appends the ten fields of Redis 7. The last three (tips, key specifications and
// subcommands) are empty.
func (c *command) appendDescription(output []byte) []byte {
	flag := "fast"
	if c.read != nil || c.role == roleFeed {
		flag = "readonly"
	} else if c.parseWrite != nil || c.isScript() {
		flag = "write"
	}
	output = resp.AppendInteger(resp.AppendBulk(resp.AppendArrayHeader(output, 10), c.name), int64(c.arity))
	if c.keys == streamKeys {
		output = resp.AppendSimpleString(resp.AppendSimpleString(resp.AppendArrayHeader(output, 2), flag), "movablekeys")
	} else {
		output = resp.AppendSimpleString(resp.AppendArrayHeader(output, 1), flag)
	}
	for _, position := range [...]int{c.keys.first, c.keys.last, c.keys.step} {
		output = resp.AppendInteger(output, int64(position))
	}
	output = resp.AppendSimpleString(resp.AppendArrayHeader(output, 1), roleCategories[c.role])
	for range 3 {
		output = resp.AppendArrayHeader(output, 0)
	}
	return output
}
