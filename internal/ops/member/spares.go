package member

import (
	"context"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// AddSpareMachines records machines without nodes as spares. resolveMachines completes them with the plan's ResolveMachine.
func AddSpareMachines(ctx context.Context, store *adminclient.DocumentStore, resolveMachines func(*Plan) ([]topology.Machine, error)) error {
	return store.UpdateDocument(ctx, func(document *configuration.Document) error {
		cluster := store.GetClient().GetCluster()
		machines, err := resolveMachines(NewPlan(cluster))
		if err != nil {
			return err
		}
		for _, machine := range machines {
			if topology.HasMachine(document.ListPossibleNodes(), machine.Name) {
				return fmt.Errorf("machine %s has nodes: empty it first with leasekv member move --from %[1]s", machine.Name)
			}
			document.AddSpareMachine(machine)
		}
		next := *cluster
		next.Machines = document.Machines
		_, err = topology.ParseCluster(next.AppendMachines(cluster.Machines).Format())
		return err
	})
}
