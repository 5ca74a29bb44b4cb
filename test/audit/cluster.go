package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	replicaCount = 5
	adminUser    = "admin"
	// settleTimeout bounds each wait for a healthy cluster. It is not the limit of a promise.
	settleTimeout = 90 * time.Second
)

type nodeID int

// memberStatus and shardStatus are the parts of leasekv status --json that the audit needs.
type memberStatus struct {
	ID      nodeID
	Machine string
	Address string
	Status  *struct {
		ProcessID int `json:"process_id"`
		Metrics   struct{ Events map[string]int }
		Replica   struct {
			Leader       nodeID
			IsRecovering bool `json:"is_recovering"`
			Divergences  []json.RawMessage
		}
	}
}

type shardStatus struct {
	Shard     int
	Leader    nodeID
	IsServing bool `json:"is_serving"`
	Members   []memberStatus
}

func (s shardStatus) isHealthy() bool {
	return s.IsServing && !slices.ContainsFunc(s.Members, func(m memberStatus) bool {
		return m.Status == nil || m.Status.Replica.IsRecovering || m.Status.Replica.Leader != s.Leader
	})
}

type clusterStatus struct {
	Shards   []shardStatus
	Machines []struct {
		Gateway *struct {
			Address string
			Report  *struct{ Counters map[string]int }
		}
	}
	ConfigurationGroup struct {
		LeaderMachine string `json:"leader_machine"`
	} `json:"configuration_group"`
}

// cluster has TLS. Only a cluster of leasekv local has a supervisor of its own.
type cluster struct {
	binary, directory string
	supervisor        *supervisor
	tlsConfig         *tls.Config
	user, secret      string
	// locationFlags tell a leasekv command where the cluster is.
	locationFlags []string
}

func buildBinary(ctx context.Context, directory string, hasDefects bool) (string, error) {
	binary := filepath.Join(directory, "leasekv")
	arguments := []string{"build", "-o", binary}
	if hasDefects {
		arguments = append(arguments, "-tags", "defects")
	}
	arguments = append(arguments, "github.com/bellhaven-pay/leasekv/cmd/leasekv")
	if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w: %s", err, output)
	}
	return binary, nil
}

// findBasePort returns the first of portCount free loopback ports. They lie below the default of
// leasekv local, and below those of the other tests and leasekv demo, which depend on the ephemeral range.
func findBasePort(portCount int) (int, error) {
	const firstPort, endPort = 1024, 7000
search:
	for range 100 {
		basePort := firstPort + rand.IntN(endPort-firstPort-portCount)
		for port := basePort; port < basePort+portCount; port++ {
			listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
			if err != nil {
				continue search
			}
			listener.Close()
		}
		return basePort, nil
	}
	return 0, fmt.Errorf("found no %d consecutive free ports", portCount)
}

// getPortCount covers the nodes, the configuration group and the gateways.
func getPortCount(shardCount int) int { return 4*replicaCount*shardCount + 60 }

func (o options) selectBasePort(shardCount int) (int, error) {
	if o.basePort != 0 {
		return o.basePort, nil
	}
	return findBasePort(getPortCount(shardCount))
}

func createCluster(ctx context.Context, o options, directory string, shardCount int) (*cluster, error) {
	basePort, err := o.selectBasePort(shardCount)
	if err != nil {
		return nil, err
	}
	c := &cluster{binary: o.binary, directory: directory, user: adminUser, locationFlags: []string{"--data-dir", directory}}
	err = c.startSupervisor(ctx, nil, "--tls", "--profile", o.profile, "--read-mode", o.readMode,
		"--shards", strconv.Itoa(shardCount), "--base-port", strconv.Itoa(basePort))
	if err != nil {
		return nil, err
	}
	if err := c.loadCredentials(); err != nil {
		c.stopSupervisor()
		return nil, err
	}
	return c, nil
}

// startSupervisor runs leasekv local.
func (c *cluster) startSupervisor(ctx context.Context, environment []string, flags ...string) error {
	s, err := startSupervisor(ctx, c.directory+".log", environment, c.binary, append([]string{"local", "--enable-faults", "--data-dir", c.directory}, flags...)...)
	if s != nil {
		c.supervisor = s
	}
	return err
}

func (c *cluster) stopSupervisor() { c.supervisor.stopProcess(syscall.SIGTERM) }

func (c *cluster) loadCredentials() error {
	authority, authorityErr := os.ReadFile(filepath.Join(c.directory, "security", "ca.pem"))
	secret, secretErr := os.ReadFile(filepath.Join(c.directory, "security", c.user+".secret"))
	c.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
	c.tlsConfig.RootCAs.AppendCertsFromPEM(authority)
	c.secret = strings.TrimSpace(string(secret))
	return errors.Join(authorityErr, secretErr)
}

// runCommand runs a leasekv command on this cluster, and returns its standard output, also on an error.
func (c *cluster) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.binary, slices.Concat(arguments, c.locationFlags)...)
	command.Env = append(os.Environ(), "LEASEKV_USER="+c.user)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("leasekv %s: %w: %s", strings.Join(arguments, " "), err, &errorOutput)
	}
	return output, err
}

// getStatus ignores the exit status 1 with which leasekv status reports a shard that is not serving.
func (c *cluster) getStatus(ctx context.Context) (status clusterStatus, err error) {
	output, commandErr := c.runCommand(ctx, "status", "--json")
	if err := json.Unmarshal(output, &status); err != nil {
		return status, errors.Join(commandErr, err)
	}
	return status, nil
}

// waitUntilHealthy returns the first status in which every member is a caught-up voter of a serving shard.
func (c *cluster) waitUntilHealthy(ctx context.Context) (status clusterStatus, err error) {
	var statusErr error
	err = waitUntil(ctx, "a healthy cluster", func() bool {
		status, statusErr = c.getStatus(ctx)
		return statusErr == nil && !slices.ContainsFunc(status.Shards, func(s shardStatus) bool { return !s.isHealthy() })
	})
	if err != nil {
		return status, errors.Join(err, statusErr)
	}
	return status, nil
}

func (c *cluster) getNodeDirectory(node nodeID) string {
	return filepath.Join(c.directory, fmt.Sprintf("node-%d", node))
}

func waitUntil(ctx context.Context, description string, isMet func() bool) error {
	deadline := time.Now().Add(settleTimeout)
	for !isMet() {
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %v waiting for %s", settleTimeout, description)
		}
		if !sleepFor(ctx, 100*time.Millisecond) {
			return fmt.Errorf("waiting for %s: %w", description, context.Cause(ctx))
		}
	}
	return nil
}

// sleepFor reports whether ctx is still active after duration.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
