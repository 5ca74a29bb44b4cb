package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const resolveTimeout = 3 * time.Second

func checkCertificateOptions(options security.IssueOptions, namesFlag string) error {
	if options.Validity < 0 {
		return fmt.Errorf("--validity %v must be positive", options.Validity)
	}
	for _, name := range options.FurtherNames {
		if !topology.IsValidHost(name) {
			return fmt.Errorf("--%s %q must be a host name or an IP address, without a port", namesFlag, name)
		}
	}
	return nil
}

// resolveHosts returns the addresses of the machines' host names, and warns of a name that has none.
func resolveHosts(command *cobra.Command, machines []security.Machine) map[string][]string {
	ctx, cancel := context.WithTimeout(command.Context(), resolveTimeout)
	defer cancel()
	var mutex sync.Mutex
	var lookups sync.WaitGroup
	resolved := map[string][]string{}
	for _, machine := range machines {
		if _, err := netip.ParseAddr(machine.Host); err == nil {
			continue
		}
		lookups.Go(func() {
			addresses, err := net.DefaultResolver.LookupIP(ctx, "ip", machine.Host)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				newLogger(command).Warn("a new certificate will have no IP address, which some Java clients need", "machine", machine.Name, "cause", err)
			}
			for _, address := range addresses {
				resolved[machine.Host] = append(resolved[machine.Host], address.String())
			}
		})
	}
	lookups.Wait()
	return resolved
}

func newGatewayCertificateCommand() *cobra.Command {
	var options security.IssueOptions
	command := &cobra.Command{
		Use:   "gateway NAME --host HOST",
		Short: "Create or replace the certificate of a gateway beside an application",
		Long:  "Write gateway-NAME.pem, which identifies a server to its clients. It has none of the rights of a machine's certificate.",
		Args:  cobra.ExactArgs(1), PreRunE: rejectExplicitZeros,
	}
	command.Flags().StringSliceVar(&options.FurtherNames, "host", nil, "the host `NAMES` and IP addresses that clients connect to")
	command.Flags().DurationVar(&options.Validity, "validity", security.DefaultValidity, "lifetime of the certificate")
	markFlagsRequired(command, "host")
	return runWithSecurityDirectory(command, func(cluster *topology.Cluster, directory security.Directory, arguments []string) error {
		if err := checkCertificateOptions(options, "host"); err != nil {
			return err
		}
		options.ClusterID = cluster.ID
		path, err := directory.IssueGatewayCertificate(arguments[0], options)
		if err == nil {
			printWrittenFiles(command, path)
		}
		return err
	})
}
