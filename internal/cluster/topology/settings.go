package topology

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Settings holds values of the cluster file as text without quotes, by key. A key of [timing] has TimingPrefix.
type Settings map[string]string

// TimingPrefix starts the keys of the [timing] table.
const TimingPrefix = "timing."

var (
	// fileOnlyKeys are fixed by init, or belong to one machine.
	fileOnlyKeys = []string{"format_version", "cluster_id", "incarnation", "shard_count", "replica_count", "security_directory", "allow_insecure", "monitor_port"}
	// liveKeys take effect in a running node, or concern no node.
	liveKeys = []string{"memory_limit_mib", "leader_zone", "gateway_port", ReplaceAfterKey}
)

// IsChangeableSetting reports whether a command may change key for the whole cluster.
func IsChangeableSetting(key string) bool { return !slices.Contains(fileOnlyKeys, key) }

// NeedsRestart reports whether a node that has started with s can take next only in a new process.
func (s Settings) NeedsRestart(next Settings) bool {
	for key, value := range next {
		if value != s[key] && IsChangeableSetting(key) && !slices.Contains(liveKeys, key) {
			return true
		}
	}
	return false
}

// WithLiveSettings returns a copy of s with those of next that need no restart.
func (s Settings) WithLiveSettings(next Settings) Settings {
	s = maps.Clone(s)
	for _, key := range liveKeys {
		if value, found := next[key]; found {
			s[key] = value
		}
	}
	return s
}

// addSettingFields adds the scalar fields of table, which is a part of the TOML schema, to fields.
func addSettingFields(fields map[string]reflect.Value, prefix string, table reflect.Value) map[string]reflect.Value {
	for field, value := range table.Fields() {
		if key := prefix + field.Tag.Get("toml"); value.Kind() == reflect.Struct {
			addSettingFields(fields, key+".", value)
		} else if value.Kind() != reflect.Slice {
			fields[key] = value
		}
	}
	return fields
}

func (f *clusterFile) listSettingFields() map[string]reflect.Value {
	fields := addSettingFields(map[string]reflect.Value{}, "", reflect.ValueOf(f).Elem())
	delete(fields, "initial_shard_count") // It describes the shards.
	return fields
}

// getSettingsFile returns the cluster's file without machines and shards.
func (c *Cluster) getSettingsFile() *clusterFile {
	file := newClusterFile(c.Timing)
	if err := toml.Unmarshal(c.formatSettings(), &file); err != nil {
		panic(fmt.Sprintf("the formatted settings are invalid: %v", err))
	}
	return &file
}

// ListSettings returns every key outside the tables of machines and shards.
func (c *Cluster) ListSettings() Settings {
	settings := Settings{}
	for key, field := range c.getSettingsFile().listSettingFields() {
		if settings[key] = ""; reflect.Indirect(field).IsValid() {
			settings[key] = fmt.Sprint(reflect.Indirect(field))
		}
	}
	return settings
}

// ListProfileSettings returns the timing and the read mode of the named profile.
func ListProfileSettings(profile string) (Settings, error) {
	cluster, err := GenerateCluster(Plan{Profile: profile})
	if err != nil {
		return nil, err
	}
	settings := cluster.ListSettings()
	maps.DeleteFunc(settings, func(key, _ string) bool { return key != "read_mode" && !strings.HasPrefix(key, TimingPrefix) })
	return settings, nil
}

// WithSettings returns a copy of c in which settings replace its own. It applies the rules of the cluster file.
func (c *Cluster) WithSettings(settings Settings) (*Cluster, error) {
	file := c.getSettingsFile()
	fields := file.listSettingFields()
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		if err := setField(fields[key], settings[key]); err != nil {
			return nil, &valueError{key: key, value: settings[key], problem: err.Error()}
		}
	}
	var b builder
	b.addSettings(file)
	b.addTiming(file.Timing)
	result := &b.cluster
	result.ShardCount = c.ShardCount
	result.Machines, result.Nodes, result.PreferredLeaders, result.Revisions, result.Slots = c.Machines, c.Nodes, c.PreferredLeaders, c.Revisions, c.Slots
	result.BaseDirectory, result.Incarnation, result.Unconfirmed, result.SlotVersions = c.BaseDirectory, c.Incarnation, c.Unconfirmed, c.SlotVersions
	result.FeedEnds = c.FeedEnds
	b.checkMachinePorts()
	return result, b.err
}

func setField(field reflect.Value, text string) error {
	switch {
	case !field.IsValid():
		return errors.New("no setting has this name")
	case field.Kind() == reflect.String:
		field.SetString(text)
	case field.Kind() == reflect.Pointer && text == "":
		field.SetZero()
	case field.Type() == reflect.TypeFor[*string]():
		field.Set(reflect.ValueOf(&text))
	case text == "null" || json.Unmarshal([]byte(text), field.Addr().Interface()) != nil:
		return fmt.Errorf("must be a value of type %v", field.Type())
	}
	return nil
}
