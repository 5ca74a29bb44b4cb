package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
)

func (f *faultFlags) registerServiceFlag(commands ...*cobra.Command) []*cobra.Command {
	for _, command := range commands {
		command.Flags().StringVar((*string)(&f.serviceKind), "service", "",
			fmt.Sprintf("act on this `KIND` of shared process of the selected machines instead of their nodes: one of %v", service.Kinds))
	}
	return commands
}

// selectServices applies --service to target.
func (f *faultFlags) selectServices(target faultTarget) (faultTarget, error) {
	if f.serviceKind == "" {
		return target, nil
	}
	if err := checkServiceKind(f.serviceKind); err != nil {
		return target, err
	}
	target.services = slices.DeleteFunc(target.FindServices(target.nodes), func(instance service.Instance) bool { return instance.Kind != f.serviceKind })
	if target.nodes = nil; len(target.services) == 0 {
		return target, fmt.Errorf("--service %s needs --machine or --all, and a machine that runs this service", f.serviceKind)
	}
	return target, nil
}

func (t faultTarget) forEachService(act func(service.Instance) error) error {
	for _, instance := range t.services {
		if err := act(instance); err != nil {
			return fmt.Errorf("service %s: %w", instance, err)
		}
	}
	return nil
}

func (t faultTarget) describeProcesses() string {
	if len(t.services) > 0 {
		return "service " + strings.Trim(fmt.Sprint(t.services), "[]")
	}
	return formatNodes(t.nodes)
}
