// Package redissource reads the string keys of a running Redis or Valkey, standalone or a cluster. It writes nothing there.
package redissource

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// Options holds what the URL does not. The zero value is valid.
type Options struct {
	PasswordFile string
	// AuthorityFile replaces the system's authorities. KeyFile defaults to CertificateFile.
	AuthorityFile, CertificateFile, KeyFile string
	// SkipsUnsupported lets CheckRecords accept keys that leasekv cannot store.
	SkipsUnsupported bool
}

// Source is a migrate.Source.
type Source struct {
	options Options
	seed    redis.Options
	// addresses are those of primaries, in ascending order.
	addresses []string
	primaries []*redis.Client
	// initialStatuses is parallel to primaries.
	initialStatuses []primaryStatus
	// identity names the processes, because a SCAN cursor is valid only in the one that returned it.
	identity string
}

// IsURL reports whether argument names a server instead of a file.
func IsURL(argument string) bool { return strings.Contains(argument, "://") }

// Open connects to the server at address, a URL, and to the other primaries of its cluster.
func Open(ctx context.Context, address string, options Options) (*Source, error) {
	logging.Disable() // The library would log the errors that it also returns.
	settings, namesDatabase, err := options.buildSettings(address)
	if err != nil {
		return nil, err
	}
	addresses, err := listPrimaries(ctx, *settings)
	if err != nil {
		return nil, fmt.Errorf("source %s: %w", settings.Addr, err)
	}
	s := &Source{options: options, seed: *settings, addresses: addresses, identity: fmt.Sprint("database ", settings.DB)}
	for _, address := range addresses {
		primarySettings := *settings
		primarySettings.Addr = address
		primary := redis.NewClient(&primarySettings)
		info := primary.InfoMap(ctx)
		status, err := parseStatus(info, settings.DB)
		if err = errors.Join(err, primary.Close()); err == nil && status.role != "master" && status.role != "slave" {
			err = fmt.Errorf("INFO reports the role %q, expected that of a primary", status.role)
		} else if err == nil && status.role == "slave" {
			err = fmt.Errorf("it is a replica, whose values can be stale; use its primary, %s", net.JoinHostPort(info.Item("Replication", "master_host"), info.Item("Replication", "master_port")))
		}
		// A cluster of Valkey 9 can have several databases too.
		databases := slices.Sorted(maps.Keys(info.Val()["Keyspace"]))
		if err == nil && !namesDatabase && slices.ContainsFunc(databases, func(name string) bool { return name != "db0" }) {
			err = fmt.Errorf("it has keys in %s; end the URL with the number of one database, such as /0", strings.Join(databases, ", "))
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("source %s: %w", address, err), s.Close())
		}
		s.primaries, s.initialStatuses = append(s.primaries, dialSameProcess(primarySettings, status)), append(s.initialStatuses, status)
		s.identity += " " + address + " " + status.runID
	}
	return s, nil
}

// Close closes the connections.
func (s *Source) Close() (err error) {
	for _, primary := range s.primaries {
		err = errors.Join(err, primary.Close())
	}
	return err
}

// Describe names the servers that are read.
func (s *Source) Describe() string {
	return fmt.Sprintf("database %d of %s", s.seed.DB, strings.Join(s.addresses, ", "))
}

// checkPrimaries returns an error if keys may have moved to a server that was not scanned.
func (s *Source) checkPrimaries(ctx context.Context) error {
	addresses, err := listPrimaries(ctx, s.seed)
	if err == nil && !slices.Equal(addresses, s.addresses) {
		err = fmt.Errorf("the source's primaries have changed from %v to %v", s.addresses, addresses)
	}
	return err
}

func (o Options) buildSettings(address string) (settings *redis.Options, namesDatabase bool, err error) {
	parsed, err := url.Parse(address)
	if err == nil {
		parsed.Scheme = strings.Replace(parsed.Scheme, "valkey", "redis", 1)
		settings, err = redis.ParseURL(parsed.String())
	}
	if err != nil || parsed.Hostname() == "" { // The cause is omitted, because it can quote the password.
		return nil, false, errors.New("the source URL must have the form redis://[USER[:PASSWORD]@]HOST[:PORT][/DATABASE], or rediss:// for TLS")
	}
	settings.Protocol, settings.DisableIdentity = 2, true
	if o.PasswordFile != "" {
		password, err := credentials.ReadFile(o.PasswordFile)
		if err != nil {
			return nil, false, fmt.Errorf("--source-password-file: %w", err)
		}
		settings.Password = strings.TrimRight(string(password), "\r\n")
	}
	return settings, len(parsed.Path) > 1, o.configureTLS(settings.TLSConfig)
}

// configureTLS keeps the URL's host as the name to verify on every primary, because slot maps usually hold IP addresses.
func (o Options) configureTLS(config *tls.Config) error {
	if config == nil && o.AuthorityFile+o.CertificateFile+o.KeyFile != "" {
		return errors.New("--source-ca, --source-cert and --source-key need a rediss:// URL")
	}
	if o.AuthorityFile != "" {
		authorities, err := credentials.ReadAuthorities(o.AuthorityFile)
		if err != nil {
			return err
		}
		config.RootCAs = credentials.NewTLSConfig(authorities).RootCAs
	}
	if o.CertificateFile+o.KeyFile != "" {
		pair, err := tls.LoadX509KeyPair(o.CertificateFile, cmp.Or(o.KeyFile, o.CertificateFile))
		if err != nil {
			return fmt.Errorf("--source-cert and --source-key: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return nil
}
