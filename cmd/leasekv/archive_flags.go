package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/migrate/archive"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
)

// archiveFlags locate an archive and its keys.
type archiveFlags struct {
	location, workDirectory string
	s3                      objectstore.S3Options
	recipientsFile, keyFile string
	timeText                string
}

func (f *archiveFlags) registerLocationFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.location, "archive", "", "`LOCATION` of the archive: a directory or s3://BUCKET/PREFIX")
	flags.StringVar(&f.s3.Endpoint, "s3-endpoint", os.Getenv("AWS_ENDPOINT_URL"), "`URL` of the S3 service (default $AWS_ENDPOINT_URL)")
	flags.StringVar(&f.s3.Region, "s3-region", os.Getenv("AWS_REGION"), "`REGION` of the bucket (default $AWS_REGION, or what the service reports)")
	flags.StringVar(&f.s3.CredentialsFile, "s3-credentials-file", "", "credentials `FILE` of the AWS CLI (default $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY)")
	flags.StringVar(&f.workDirectory, "work-dir", os.TempDir(), "`DIR` for temporary, unencrypted copies of the archived data")
}

func (f *archiveFlags) registerReaderFlags(command *cobra.Command) {
	f.registerLocationFlags(command)
	command.Flags().StringVar(&f.keyFile, "decryption-key-file", "", "`FILE` with the private age keys of an encrypted archive")
}

// registerTimeFlags lets command read from an archive, unless it has one of otherSources.
func (f *archiveFlags) registerTimeFlags(command *cobra.Command, otherSources ...string) {
	f.registerReaderFlags(command)
	command.Flags().StringVar(&f.timeText, "time", "", "with --archive, latest or a `TIME` such as 2027-01-09T14:30:00Z")
	command.MarkFlagsRequiredTogether("archive", "time")
	for _, name := range otherSources {
		command.MarkFlagsMutuallyExclusive("archive", name)
	}
}

func (f *archiveFlags) openArchive() (*archive.Archive, error) {
	store, err := objectstore.OpenStore(f.location, f.s3)
	recipients, recipientsErr := loadAgeKeys("--recipients-file", f.recipientsFile, age.ParseRecipients)
	identities, identitiesErr := loadAgeKeys("--decryption-key-file", f.keyFile, age.ParseIdentities)
	if info, statErr := os.Stat(f.workDirectory); statErr != nil || !info.IsDir() {
		err = errors.Join(err, fmt.Errorf("--work-dir %s must be an existing directory", f.workDirectory))
	}
	return &archive.Archive{Store: store, Recipients: recipients, Identities: identities}, errors.Join(err, recipientsErr, identitiesErr)
}

func loadAgeKeys[Key any](flagName, path string, parseKeys func(io.Reader) ([]Key, error)) (keys []Key, err error) {
	const maxFileSize = 1 << 20
	if path == "" {
		return nil, nil
	}
	data, err := textfile.ReadFile(path, maxFileSize)
	if err == nil {
		keys, err = parseKeys(bytes.NewReader(textfile.TrimByteOrderMark(data)))
	}
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", flagName, path, err)
	}
	return keys, nil
}

func (f *archiveFlags) selectInterval(ctx context.Context, interval archive.Interval) (*archive.Selection, error) {
	source, err := f.openArchive()
	if err != nil {
		return nil, err
	}
	selection, err := source.SelectInterval(ctx, interval, f.workDirectory)
	return selection, f.describeRefusal(err)
}

func (f *archiveFlags) selectTime(ctx context.Context) (*archive.Selection, error) {
	target, err := archive.ParseTime(f.timeText)
	if err != nil {
		return nil, err
	}
	return f.selectInterval(ctx, archive.Interval{First: target, Last: target})
}

func (f *archiveFlags) describeRefusal(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("archive %s: %w\nnothing was modified; leasekv archive check lists the times that can be restored", f.location, err)
}

// replayArchive writes the state at --time to unlinked files in --work-dir.
func (f *archiveFlags) replayArchive(ctx context.Context, command *cobra.Command, concurrency int) (*backup.Backup, error) {
	startTime := time.Now()
	selection, err := f.selectTime(ctx)
	if err != nil {
		return nil, err
	}
	defer selection.Close()
	if !command.Flags().Changed("concurrency") {
		concurrency = runtime.GOMAXPROCS(0)
	}
	source, err := selection.WriteBackup(ctx, f.workDirectory, concurrency)
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "replayed in %v, with every write acknowledged before %v: %s\n",
			measureElapsed(startTime), selection.CompleteTime, source.Manifest.DescribeContents())
	}
	return source, f.describeRefusal(err)
}
