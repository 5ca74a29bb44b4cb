package configuration

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// Setting is one key of the cluster file.
type Setting struct {
	Key, Value string
	// IsShared is true once a command has set the key. Only those settings are restored from a backup.
	IsShared bool
}

// ListSettings returns all settings, or only the shared ones.
func (d *Document) ListSettings(isSharedOnly bool) topology.Settings {
	settings := topology.Settings{}
	if !isSharedOnly {
		settings[topology.ReplaceAfterKey] = topology.DefaultReplaceAfter.String() // See storeSettings.
	}
	for _, setting := range d.Settings {
		if setting.IsShared || !isSharedOnly {
			settings[setting.Key] = setting.Value
		}
	}
	return settings
}

// ListBindingSettings returns those that replace the values of the machines' cluster files.
func (d *Document) ListBindingSettings() topology.Settings {
	settings := d.ListSettings(!d.AreSettingsAdopted)
	maps.DeleteFunc(settings, func(key, _ string) bool { return !topology.IsChangeableSetting(key) })
	return settings
}

// AdoptSettings makes the settings of running, which holds those of every node, binding. It changes nothing if they differ.
func (d *Document) AdoptSettings(running []topology.Settings) {
	if d.AreSettingsAdopted || len(running) == 0 {
		return
	}
	settings := slices.Clone(d.Settings)
	for index, setting := range settings {
		if setting.IsShared || !topology.IsChangeableSetting(setting.Key) {
			continue
		}
		value, found := running[0][setting.Key]
		if !found || slices.ContainsFunc(running, func(other topology.Settings) bool { return other[setting.Key] != value }) {
			return
		}
		settings[index].Value = value
	}
	adopted := *d
	adopted.Settings, adopted.AreSettingsAdopted = settings, true
	if _, err := adopted.BuildCluster(); err == nil { // The nodes may not have restarted with the shared settings yet.
		*d = adopted
	}
}

// CheckFileSettings returns an error if file has an edit that no machine would apply. The file need not follow the commands. d may be nil.
func (d *Document) CheckFileSettings(file *topology.Cluster) error {
	if d == nil || !d.AreSettingsAdopted {
		return nil
	}
	actual, stored, shared := file.ListSettings(), d.ListSettings(false), d.ListSettings(true)
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		if _, isShared := shared[key]; actual[key] != stored[key] && !isShared && topology.IsChangeableSetting(key) {
			return fmt.Errorf("the cluster file has %[1]s = %[2]q, but only the stored value %[3]q applies: run leasekv setting set %[1]s=%[2]s, or correct the file",
				key, actual[key], stored[key])
		}
	}
	return nil
}

// SetSettings validates and shares changed. The keys of [timing] are valid only together, so one of them shares all.
func (d *Document) SetSettings(changed topology.Settings) error {
	shared, sharesTiming := d.ListSettings(true), false
	for key, value := range changed {
		if !topology.IsChangeableSetting(key) {
			return fmt.Errorf("%s is fixed by init, or belongs to each machine's cluster file", key)
		}
		shared[key], sharesTiming = value, sharesTiming || strings.HasPrefix(key, topology.TimingPrefix)
	}
	cluster, err := d.BuildCluster()
	if err == nil {
		cluster, err = cluster.WithSettings(shared)
	}
	if err != nil {
		return err
	}
	for _, node := range d.ListPossibleNodes() {
		if _, isChanged := changed["gateway_port"]; isChanged && slices.ContainsFunc(node.ListPorts(), func(port int) bool { return isMachinePort(cluster, node.Host, port) }) {
			return fmt.Errorf("gateway_port = %d: a gateway would use a port of node %d", cluster.GatewayPort, node.ID)
		}
	}
	d.storeSettings(cluster, func(key string) bool {
		_, isShared := shared[key]
		return isShared || sharesTiming && strings.HasPrefix(key, topology.TimingPrefix)
	})
	return nil
}

// ChangeRunningSettings is SetSettings for machines that run with the settings in running, by name. Unless AreSettingsAdopted,
// it completes and validates changed with the values of each machine's own file, and fails unless all machines would share the same result.
func (d *Document) ChangeRunningSettings(changed topology.Settings, running map[string]topology.Settings) error {
	if len(running) == 0 {
		return errors.New("no node has reported the settings in effect")
	}
	var first *Document
	names := slices.Sorted(maps.Keys(running))
	for _, name := range names {
		if _, isKnown := running[name][topology.ReplaceAfterKey]; !isKnown && changed[topology.ReplaceAfterKey] != "" {
			return fmt.Errorf("machine %s runs a release without the setting %s: upgrade it first", name, topology.ReplaceAfterKey)
		}
		next := *d
		next.Settings = slices.Clone(d.Settings)
		for index, setting := range next.Settings {
			if value, found := running[name][setting.Key]; found && !d.AreSettingsAdopted && !setting.IsShared && topology.IsChangeableSetting(setting.Key) {
				next.Settings[index].Value = value
			}
		}
		if err := next.SetSettings(changed); err != nil {
			return err
		}
		first = cmp.Or(first, &next)
		expected, actual := first.ListSettings(true), next.ListSettings(true)
		for _, key := range slices.Sorted(maps.Keys(expected)) {
			if actual[key] != expected[key] {
				return fmt.Errorf("%s would be %q on %s and %q on %s, because their cluster files differ: give each differing key in this command",
					key, expected[key], names[0], actual[key], name)
			}
		}
	}
	d.Settings = first.Settings
	return nil
}

// AddMissingSettingsPlan is for a node that has started without the shared settings, as on a wiped machine that reached
// no other. It adds nothing if the last such plan runs, was cancelled or could not finish.
func (d *Document) AddMissingSettingsPlan() {
	if plan := d.findLastSettingsPlan(); plan == nil || plan.HasEnded && d.findStoppedSettingsPlanID() == 0 {
		d.AddPlan(Plan{Kind: KindSettings, Command: "setting set"})
	}
}

func (d *Document) findLastSettingsPlan() *Plan {
	for index, plan := range slices.Backward(d.Plans) {
		if plan.Kind == KindSettings {
			return &d.Plans[index]
		}
	}
	return nil
}

// findStoppedSettingsPlanID returns 0 unless the last plan of settings was cancelled or could not finish. The document keeps that plan.
func (d *Document) findStoppedSettingsPlanID() uint64 {
	if plan := d.findLastSettingsPlan(); plan != nil && (plan.IsCancelled || plan.Error != "") {
		return plan.ID
	}
	return 0
}

func (d *Document) storeSettings(cluster *topology.Cluster, isShared func(key string) bool) {
	settings := cluster.ListSettings()
	d.Settings = nil
	// Release 0.5.0 refuses a document with this key.
	if !isShared(topology.ReplaceAfterKey) && cluster.GetReplaceAfter() == topology.DefaultReplaceAfter {
		delete(settings, topology.ReplaceAfterKey)
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		d.Settings = append(d.Settings, Setting{Key: key, Value: settings[key], IsShared: isShared(key)})
	}
}

// isMachinePort reports whether a machine on host has port as its monitor or gateway port.
func isMachinePort(cluster *topology.Cluster, host string, port int) bool {
	machineCount := countHostMachines(cluster, host)
	return slices.ContainsFunc([]int{cluster.MonitorPort, cluster.GatewayPort}, func(first int) bool { return first != 0 && port >= first && port < first+machineCount })
}

func countHostMachines(cluster *topology.Cluster, host string) (count int) {
	for _, machine := range cluster.Machines {
		if topology.NormalizeHost(machine.Host) == topology.NormalizeHost(host) {
			count++
		}
	}
	return count
}
