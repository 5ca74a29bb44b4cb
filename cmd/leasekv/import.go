package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
	"github.com/bellhaven-pay/leasekv/internal/migrate/redissource"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

type importFlags struct {
	clusterFlags
	options migrate.Options
	report  importReport
	csv     csvfile.Options
	redis   redissource.Options
	// csvFlags and redisFlags each apply to one kind of source.
	csvFlags, redisFlags pflag.FlagSet
}

func newImportCommand() *cobra.Command {
	var f importFlags
	command := &cobra.Command{
		Use:   "import (FILE | redis://HOST:PORT)",
		Short: "Create keys from a CSV file, or from a running Redis or Valkey",
		Long: `Create keys from a CSV file, or from a running Redis or Valkey, standalone or a cluster.

The whole source is checked before anything is written. An existing key is never changed. At the
end every key is read back, and the exit status is 1 if one is missing or has another value.
The same command resumes an interrupted import. After a complete one, it only compares. A missing
key that a killed run may have written is reported, and only --create-uncertain creates it.

A CSV file has a key and an integer on each row. With a header, it can also have the columns
ttl_seconds or expires_at. Stop the writers of a Redis source first; use rediss:// for TLS.`,
		Example: `  leasekv import --config cluster.toml limits.csv --dry-run
  leasekv import --config cluster.toml cards.csv --value-column available --limit-column limit
  leasekv import --config cluster.toml cards.csv --key-column Karte --key-prefix card: --value-column Limit --decimal-mark , --decimals 2
  leasekv import --config cluster.toml rediss://reader@cache1:6379 --source-password-file password --source-ca ca.pem`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return f.runImport(command, arguments[0]) },
	}
	flags := &f.csvFlags
	flags.StringVar(&f.csv.KeyColumn, "key-column", "", "`NAME` of the column of keys, or its number in a file without a header")
	flags.StringVar(&f.csv.ValueColumn, "value-column", "", "`NAME` or number of the column of values")
	flags.StringVar(&f.csv.LimitColumn, "limit-column", "", "`NAME` of the column of limits, if the values are what is available of them")
	flags.BoolVar(&f.csv.ReleasesHolds, "release-holds", false, "accept an export with open holds, and make their amounts available")
	flags.StringVar(&f.csv.KeyPrefix, "key-prefix", "", "`TEXT` to add before each key of the file")
	flags.StringVar(&f.csv.KeySuffix, "key-suffix", "", "`TEXT` to add after each key of the file")
	flags.StringVar(&f.csv.Delimiter, "delimiter", "", "`CHARACTER` between fields, or tab (default: whichever of , ; | and tab fits)")
	flags.StringVar(&f.csv.Encoding, "encoding", "", "`NAME` of the encoding of a file without a byte-order mark (default utf-8)")
	flags.StringVar(&f.csv.DecimalMark, "decimal-mark", "", "`CHARACTER` before the fraction of an amount, . or ,; also permits thousands separators")
	flags.IntVar(&f.csv.DecimalCount, "decimals", 0, "multiply amounts by 10^`N`: 2 stores 12.5 as 1250")
	flags.BoolVar(&f.csv.HasVerbatimKeys, "verbatim-keys", false, "store keys as they are, even if a spreadsheet seems to have altered them")
	flags.BoolVar(&f.csv.HasVerbatimValues, "verbatim-values", false, "store values as they are, instead of requiring amounts")
	flags.BoolVar(&f.csv.HasMultilineFields, "multiline-fields", false, "accept a quoted field whose lines could also be rows")
	flags = &f.redisFlags
	flags.StringVar(&f.redis.PasswordFile, "source-password-file", "", "`FILE` with the password of the source server")
	flags.StringVar(&f.redis.AuthorityFile, "source-ca", "", "PEM `FILE` of the source's authorities (default: the system's)")
	flags.StringVar(&f.redis.CertificateFile, "source-cert", "", "PEM `FILE` of a client certificate for the source")
	flags.StringVar(&f.redis.KeyFile, "source-key", "", "PEM `FILE` of its key")
	flags.BoolVar(&f.redis.SkipsUnsupported, "skip-unsupported", false, "skip the source's keys that are neither strings nor hashes, or exceed a limit")
	flags = command.Flags()
	f.registerFlags(flags)
	flags.AddFlagSet(&f.csvFlags)
	flags.AddFlagSet(&f.redisFlags)
	flags.StringVar(&f.options.StateDirectory, "state-dir", ".", "`DIR` of the file that records the progress")
	flags.BoolVar(&f.options.IsDryRun, "dry-run", false, "check the source and compare it with the cluster, but change nothing")
	flags.BoolVar(&f.options.CreatesUncertain, "create-uncertain", false, "also create the missing keys that an earlier run may have written; this recreates those that were deleted since")
	flags.Int64Var(&f.options.ExpectedCount, "expect-count", 0, "change nothing unless the source has `N` keys")
	flags.DurationVar(&f.options.Timeout, "timeout", 5*time.Minute, "how long to wait for an unavailable shard")
	flags.BoolVar(&f.report.allowsDifferences, "allow-different", false, "exit with status 0 even if existing keys have other values")
	flags.BoolVar(&f.report.listsAll, "list-all", false, fmt.Sprintf("list every different, missing or unsupported key (default: %d of each)", maxListedKeyCount))
	command.MarkFlagsRequiredTogether("decimal-mark", "decimals")
	command.MarkFlagsMutuallyExclusive("decimal-mark", "verbatim-values")
	return command
}

type importSource interface {
	migrate.Source
	io.Closer
	Describe() string
}

func (f *importFlags) openSource(ctx context.Context, argument string) (source importSource, err error) {
	isURL, otherFlags, otherKind := redissource.IsURL(argument), &f.redisFlags, "a redis:// or rediss:// source"
	if isURL {
		otherFlags, otherKind = &f.csvFlags, "a CSV file"
	}
	otherFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			err = fmt.Errorf("--%s applies only to %s", flag.Name, otherKind)
		}
	})
	switch {
	case err != nil:
		return nil, err
	case isURL:
		return redissource.Open(ctx, argument, f.redis)
	}
	return csvfile.Open(argument, f.csv)
}

func (f *importFlags) runImport(command *cobra.Command, argument string) error {
	ctx, options, startTime := command.Context(), f.options, time.Now()
	if options.Timeout <= 0 {
		return fmt.Errorf("--timeout %v must be positive", options.Timeout)
	}
	if command.Flags().Changed("expect-count") && options.ExpectedCount <= 0 {
		return fmt.Errorf("--expect-count %d must be positive", options.ExpectedCount)
	}
	cluster, err := f.loadCluster()
	if err != nil {
		return err
	}
	source, err := f.openSource(ctx, argument)
	if err != nil {
		return fmt.Errorf("%w\nnothing was changed", err)
	}
	defer source.Close()
	fmt.Fprintln(command.ErrOrStderr(), "reading", source.Describe())
	if options.Store, err = dialCluster(ctx, cluster); err != nil {
		return err
	}
	defer options.Store.Close()
	f.report.command, f.report.isDryRun = command, options.IsDryRun
	if cluster.Incarnation == 0 { // No node may have responded before the dial. Earlier versions named the state file by it.
		if cluster, err = f.loadCluster(); err != nil {
			return err
		}
	}
	options.ClusterID, options.Incarnation = cluster.ID, cluster.Incarnation
	options.IsClusterRestored = sync.OnceValues(func() (bool, error) { return isClusterRestored(ctx, cluster) })
	options.BeginPhase, options.OnMismatch = f.report.beginPhase, f.report.printMismatch
	result, err := migrate.RunImport(ctx, source, options)
	if err != nil {
		return err
	}
	return f.report.printResult(result, measureElapsed(startTime))
}

// isClusterRestored needs a response from shard 0, because the shards that a resize adds have no backup source.
func isClusterRestored(ctx context.Context, cluster *topology.Cluster) (bool, error) {
	status := adminclient.NewClient(cluster).GetClusterStatus(ctx)
	if slices.ContainsFunc(status.ListHistories(), func(history raft.History) bool { return history.BackupSource != 0 }) {
		return true, nil
	}
	status.Shards = status.Shards[:1]
	if !slices.ContainsFunc(status.ListHistories(), func(history raft.History) bool { return history.Origin == cluster.Incarnation }) {
		return false, errors.New("no node of shard 0 with data responds on its admin port: see leasekv status")
	}
	return false, nil
}

// dialCluster starts from one node of each machine.
func dialCluster(ctx context.Context, cluster *topology.Cluster) (*client.Client, error) {
	options := client.Options{ClusterID: cluster.ID, GetCredentials: adminclient.GetCredentialSource(cluster)}
	if options.AllowAnyIncarnation = cluster.Incarnation == 0; !options.AllowAnyIncarnation {
		options.Incarnation = cluster.Incarnation.String()
	}
	options.Addresses, options.IsBulk = cluster.ListSeedAddresses(0), true
	return client.Dial(ctx, options)
}
