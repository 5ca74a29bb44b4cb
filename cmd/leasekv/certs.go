package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// runWithSecurityDirectory gives command the flags that locate a secured cluster, and makes it call run.
func runWithSecurityDirectory(command *cobra.Command, run func(*topology.Cluster, security.Directory, []string) error) *cobra.Command {
	var location clusterFlags
	location.registerFlags(command.Flags())
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cluster, err := location.loadClusterFile()
		if err != nil {
			return err
		}
		if !cluster.IsSecured() {
			return adminapi.ErrNotSecured
		}
		return run(cluster, adminapi.GetSecurityDirectory(cluster), arguments)
	}
	return command
}

func printWrittenFiles(command *cobra.Command, paths ...string) {
	for _, path := range paths {
		fmt.Fprintln(command.OutOrStdout(), "wrote", path)
	}
}

func newCertsCommand() *cobra.Command {
	var options security.IssueOptions
	command := &cobra.Command{
		Use:   "certs [NAME=HOST]...",
		Short: "Create the certificates of a cluster",
		Long: `Create each missing machine certificate in the cluster's security_directory. The first run also
creates the authority and the user "admin". With arguments, it handles only those machines,
which need not be in the cluster yet. A certificate is valid for its machine's host, for the
addresses to which that resolves now, and for the names of --san.

Copy ca.pem and machine-NAME.pem to each machine. Running nodes load them within a second.`,
		Example: "  leasekv certs --config cluster.toml\n  leasekv certs --config cluster.toml m6=10.0.0.6",
		Args:    cobra.ArbitraryArgs,
		PreRunE: rejectExplicitZeros,
	}
	command.Flags().BoolVar(&options.IsRenewal, "renew", false, "also replace the existing certificates, and without arguments those of gateways")
	command.Flags().DurationVar(&options.Validity, "validity", security.DefaultValidity, "lifetime of a new certificate")
	command.Flags().StringSliceVar(&options.FurtherNames, "san", nil, "further host `NAMES` and IP addresses, such as a load balancer's; implies --renew, and later renewals keep them")
	command.AddCommand(newCertsStatusCommand(), newGatewayCertificateCommand(), newOperatorCertificateCommand(), newAddAuthorityCommand(), newRemoveAuthoritiesCommand())
	return runWithSecurityDirectory(command, func(cluster *topology.Cluster, directory security.Directory, arguments []string) error {
		if err := checkCertificateOptions(options, "san"); err != nil {
			return err
		}
		if options.ClusterID = cluster.ID; len(arguments) == 0 {
			options.Machines = adminclient.ListCertificateSubjects(discoverMachines(command.Context(), cluster))
		}
		for _, argument := range arguments {
			name, host, _ := strings.Cut(argument, "=")
			if !topology.IsValidHost(host) {
				return fmt.Errorf("argument %q must be NAME=HOST, with a host name or an IP address", argument)
			}
			options.Machines = append(options.Machines, security.Machine{Name: name, Host: host})
		}
		options.RenewsGateways = options.IsRenewal && len(arguments) == 0
		options.IsRenewal = options.IsRenewal || command.Flags().Changed("san")
		options.Addresses = resolveHosts(command, options.Machines)
		paths, err := directory.IssueCertificates(options)
		if printWrittenFiles(command, paths...); err == nil && len(paths) == 0 {
			fmt.Fprintln(command.OutOrStdout(), "every certificate exists; --renew replaces them")
		}
		return err
	})
}

func newOperatorCertificateCommand() *cobra.Command {
	var options security.IssueOptions
	command := &cobra.Command{
		Use:   "operator",
		Short: "Create a certificate for init, adopt, restore and recover on a host without authority.pem",
		Long:  "Write operator.pem. Until it expires, its holder is an admin on the admin and monitor ports, even of a machine that admits no user.",
		Args:  cobra.NoArgs, PreRunE: rejectExplicitZeros,
	}
	command.Flags().DurationVar(&options.Validity, "validity", security.DefaultOperatorValidity, "lifetime of the certificate, which no command can revoke")
	return runWithSecurityDirectory(command, func(cluster *topology.Cluster, directory security.Directory, _ []string) error {
		err := checkCertificateOptions(options, "")
		if err == nil {
			err = directory.IssueOperatorCertificate(cluster.ID, options.Validity)
		}
		if err == nil {
			printWrittenFiles(command, directory.GetOperatorFile())
		}
		return err
	})
}

func newAddAuthorityCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-authority",
		Short: "Create an authority that is trusted beside the present ones and signs from now on",
		Args:  cobra.NoArgs,
	}
	return runWithSecurityDirectory(command, func(cluster *topology.Cluster, directory security.Directory, _ []string) error {
		err := directory.AddAuthority(cluster.ID)
		if err == nil {
			printWrittenFiles(command, directory.GetAuthorityFile(), directory.GetSignerFile())
			fmt.Fprintln(command.OutOrStdout(), "give ca.pem to every machine and client before you issue or renew a certificate")
		}
		return err
	})
}

func newRemoveAuthoritiesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove-old-authorities",
		Short: "Trust only the newest authority",
		Long:  "Trust only the newest authority. A node of every machine must confirm that it uses the current files.",
		Args:  cobra.NoArgs,
	}
	return runWithSecurityDirectory(command, func(cluster *topology.Cluster, directory security.Directory, _ []string) error {
		// The issuing host holds every machine's certificate, but perhaps no user's secret.
		client := adminclient.NewMachineClient(cluster, cluster.Nodes[0].Machine)
		if err := client.CheckCredentials(); err != nil {
			return err
		}
		cluster, err := client.DiscoverCluster(command.Context())
		if err == nil {
			err = checkDeployedFiles(command.Context(), client.WithCluster(cluster), directory)
		}
		if err == nil {
			err = directory.RemoveOldAuthorities(cluster.ID, adminclient.ListCertificateSubjects(cluster))
		}
		if err == nil {
			printWrittenFiles(command, directory.GetAuthorityFile())
		}
		return err
	})
}

// checkDeployedFiles returns an error unless each machine with nodes is seen to use the files of directory.
func checkDeployedFiles(ctx context.Context, client *adminclient.Client, directory security.Directory) error {
	const format = "machine %s may still need an old authority (%v): give it the current files, and wait until leasekv certs status succeeds"
	nodeCounts, err := querySecurityRows(ctx, client, directory)
	hasResponded := map[string]bool{}
	for row := range nodeCounts {
		if hasResponded[row.machine] = true; row.problem != "" {
			return fmt.Errorf(format, row.machine, row.problem)
		}
	}
	for _, node := range client.GetCluster().Nodes {
		if !hasResponded[node.Machine] {
			return fmt.Errorf(format, node.Machine, err)
		}
	}
	return nil
}

// securityRow describes the nodes of one machine that report the same.
type securityRow struct {
	machine string
	status  security.Status
	problem string
}

func newCertsStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show which certificates and users the running nodes use",
		Long: `Show which certificates and users the running nodes use. The exit status is 1 if a node does not
respond, has an invalid file, or uses other certificates than those on this host. It is also 1 if this
host has a users.toml that differs from the cluster's users, because adopt and restore would store it.`,
		Args: cobra.NoArgs,
	}
	return runWithSecurityDirectory(command, func(cluster *topology.Cluster, directory security.Directory, _ []string) error {
		client, _ := adminclient.NewClient(cluster).DiscoverClient(command.Context()) // The next call reports the silent nodes.
		nodeCounts, err := querySecurityRows(command.Context(), client, directory)
		if len(nodeCounts) == 0 {
			return err
		}
		return errors.Join(err, printSecurityTable(command.OutOrStdout(), nodeCounts), checkUsersFile(directory, client.GetDocument().ParseUsers(), nodeCounts))
	})
}

// checkUsersFile returns an error if directory has a users file that the nodes of nodeCounts do not enforce. stored may be nil.
func checkUsersFile(directory security.Directory, stored *security.Users, nodeCounts map[securityRow]int) error {
	users, err := directory.ReadUsers()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if users.HasEqualAccess(stored) { // A restore stores them with another revision.
		users = stored
	}
	for row := range nodeCounts {
		if row.status.Users != "" && row.status.Users != users.ComputeDigest() {
			return fmt.Errorf("machine %s has other users than %s; a user command on this host updates that file", row.machine, directory.GetUsersFile())
		}
	}
	return nil
}

// discoverMachines adds the members that running nodes know. Certificates are also issued while no node runs.
func discoverMachines(ctx context.Context, cluster *topology.Cluster) *topology.Cluster {
	cluster, _ = adminclient.NewClient(cluster).DiscoverCluster(ctx)
	return cluster
}

// querySecurityRows counts the responding nodes by what they report, and returns an error for the others.
func querySecurityRows(ctx context.Context, client *adminclient.Client, directory security.Directory) (map[securityRow]int, error) {
	var mutex sync.Mutex
	nodeCounts := map[securityRow]int{}
	err := adminclient.ForEachNode(client.GetCluster().Nodes, func(node topology.Node) error {
		status, err := client.GetSecurityStatus(ctx, node)
		if err == nil {
			row := securityRow{node.Machine, status, directory.DescribeDifference(node.Machine, status)}
			mutex.Lock()
			defer mutex.Unlock()
			nodeCounts[row]++
		}
		return err
	})
	return nodeCounts, err
}

func printSecurityTable(output io.Writer, nodeCounts map[securityRow]int) error {
	table := newTable(output, "MACHINE\tNODES\tCERTIFICATE\tEXPIRY\tAUTHORITIES\tUSERS\tSTATE")
	var err error
	for _, row := range slices.SortedFunc(maps.Keys(nodeCounts), func(a, b securityRow) int { return cmp.Compare(a.machine, b.machine) }) {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n", row.machine, nodeCounts[row], row.status.Certificate,
			row.status.CertificateExpiry.Format(time.DateOnly), row.status.Authorities, row.status.Users, cmp.Or(row.problem, "ok"))
		if row.problem != "" {
			err = errors.New("not every node uses the current security files")
		}
	}
	return cmp.Or(table.Flush(), err)
}
