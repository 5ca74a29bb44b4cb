package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

const (
	host             = "127.0.0.1"
	formationTimeout = 5 * time.Minute
	maxReplicaCount  = 9
)

// layout numbers the nodes as leasekv does: node = shard*replicaCount + replica.
type layout struct{ shardCount, replicaCount, basePort int }

func (l *layout) registerFlags(flags *pflag.FlagSet) {
	flags.IntVar(&l.shardCount, "shards", 64, "number of shards")
	flags.IntVar(&l.replicaCount, "replicas", 5, "nodes in each shard")
	flags.IntVar(&l.basePort, "base-port", 7000, "first port; each node takes two")
}

func (l layout) validateLayout() error {
	if l.shardCount < 1 || l.shardCount > slot.Count || l.replicaCount < 1 || l.replicaCount > maxReplicaCount {
		return fmt.Errorf("--shards %d must be from 1 to %d and --replicas %d from 1 to %d", l.shardCount, slot.Count, l.replicaCount, maxReplicaCount)
	}
	if maxBasePort := 1<<16 - 2*l.countNodes(); l.basePort < 1 || l.basePort > maxBasePort {
		return fmt.Errorf("--base-port %d must be from 1 to %d for %d nodes", l.basePort, maxBasePort, l.countNodes())
	}
	return nil
}

func (l layout) countNodes() int            { return l.shardCount * l.replicaCount }
func (l layout) getClientPort(node int) int { return l.basePort + node }
func (l layout) getPeerPort(node int) int   { return l.basePort + l.countNodes() + node }

// getFirstNode returns replica 0 of the shard of node.
func (l layout) getFirstNode(node int) int { return node - node%l.replicaCount }

func formatAddress(port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// system is one kind of server.
type system interface {
	// configureServer adds the arguments and environment of node to command, whose Dir exists.
	configureServer(command *exec.Cmd, shape layout, node int)
	// formCluster returns once every shard serves and every replica follows.
	formCluster(ctx context.Context, shape layout) error
}

type cluster struct {
	layout
	program        string
	dataDirectory  string
	extraArguments []string
}

// runServers runs the cluster until ctx ends or a server exits, and then deletes its data.
func (c *cluster) runServers(ctx context.Context, system system, output io.Writer) (err error) {
	program, err := exec.LookPath(c.program)
	if err == nil {
		program, err = filepath.Abs(program)
	}
	if err := errors.Join(err, c.validateLayout()); err != nil {
		return err
	}
	if err := c.checkPorts(); err != nil {
		return err
	}
	if err := os.Mkdir(c.dataDirectory, 0o700); err != nil {
		return fmt.Errorf("--data-dir must be a new directory: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(c.dataDirectory)) }()

	group, groupContext := errgroup.WithContext(ctx)
	for node := range c.countNodes() {
		group.Go(func() error { return c.runServer(groupContext, system, program, node) })
	}
	group.Go(func() error {
		formationContext, cancel := context.WithTimeout(groupContext, formationTimeout)
		defer cancel()
		if err := system.formCluster(formationContext, c.layout); err != nil {
			return fmt.Errorf("form the cluster: %w", err)
		}
		_, err := fmt.Fprintf(output, "%s: %d shards x %d replicas at %s\n", supervisor.ReadyPrefix, c.shardCount, c.replicaCount, formatAddress(c.basePort))
		return err
	})
	return group.Wait()
}

// checkPorts keeps the commands that form the cluster away from any other server.
func (c *cluster) checkPorts() error {
	for port := c.basePort; port < c.getPeerPort(c.countNodes()); port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return fmt.Errorf("choose another --base-port: %w", err)
		}
		listener.Close()
	}
	return nil
}

func (c *cluster) runServer(ctx context.Context, system system, program string, node int) error {
	command := exec.Command(program)
	command.Dir = filepath.Join(c.dataDirectory, strconv.Itoa(node))
	if err := os.Mkdir(command.Dir, 0o700); err != nil {
		return err
	}
	system.configureServer(command, c.layout, node)
	command.Args = append(command.Args, c.extraArguments...)
	process, err := supervisor.StartCommand(command)
	if err != nil {
		return err
	}
	defer process.Kill()
	if err := process.WaitForExit(ctx); ctx.Err() == nil {
		return errors.Join(fmt.Errorf("node %d exited; its output ends with:\n%s", node, process.GetOutput()), err)
	}
	return nil
}

// visitNodes calls visit for all nodes concurrently.
func (l layout) visitNodes(ctx context.Context, visit func(ctx context.Context, node int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for node := range l.countNodes() {
		group.Go(func() error {
			if err := visit(ctx, node); err != nil {
				return fmt.Errorf("node %d: %w", node, err)
			}
			return nil
		})
	}
	return group.Wait()
}
