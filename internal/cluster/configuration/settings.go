package configuration

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// Setting is one key of the cluster file.
type Setting struct {
	Key, Value string
	// IsShared is true once a command has set the key. Until then each machine takes it from its own
	// cluster file, and Value is that of the adoption's file.
	IsShared bool
}

// ListSettings returns all settings, or only the shared ones.
func (d *Document) ListSettings(isSharedOnly bool) topology.Settings {
	settings := topology.Settings{}
	for _, setting := range d.Settings {
		if setting.IsShared || !isSharedOnly {
			settings[setting.Key] = setting.Value
		}
	}
	return settings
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

// AddMissingSettingsPlan is for a node that has started without the shared settings, as on a wiped machine that reached
// no other. It adds nothing if the last such plan runs, was cancelled or could not finish.
func (d *Document) AddMissingSettingsPlan() {
	for _, plan := range slices.Backward(d.Plans) {
		if plan.Kind == KindSettings && (!plan.HasEnded || plan.IsCancelled || plan.Error != "") {
			return
		} else if plan.Kind == KindSettings {
			break
		}
	}
	d.AddPlan(Plan{Kind: KindSettings, Command: "setting set"})
}

func (d *Document) storeSettings(cluster *topology.Cluster, isShared func(key string) bool) {
	settings := cluster.ListSettings()
	d.Settings = nil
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
