package main

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// valkey is one Valkey Cluster, in which replica 0 of each shard is the primary.
type valkey struct{ syncPolicy string }

func (v *valkey) configureServer(command *exec.Cmd, shape layout, node int) {
	command.Args = append(command.Args,
		"--bind", host, "--port", strconv.Itoa(shape.getClientPort(node)),
		"--cluster-enabled", "yes", "--cluster-port", strconv.Itoa(shape.getPeerPort(node)),
		"--appendonly", "yes", "--appendfsync", v.syncPolicy,
		// Each of the following settings spares Valkey some work or a failure. README.md gives the reasons.
		"--save", "",
		"--cluster-node-timeout", "60000",
		"--client-output-buffer-limit", "replica", "0", "0", "0",
		"--repl-diskless-sync-delay", "0",
		"--cluster-allow-replica-migration", "no",
		"--maxclients", "65000",
		"--loglevel", "warning")
}

func (v *valkey) formCluster(ctx context.Context, shape layout) error {
	ids := make([]string, shape.countNodes())
	steps := []func(ctx context.Context, connection *respconn.Conn, node int) error{
		func(ctx context.Context, connection *respconn.Conn, node int) (err error) {
			if ids[node], err = waitForReply(ctx, connection, "", "CLUSTER", "MYID"); err != nil || node != shape.getFirstNode(node) {
				return err
			}
			slots := slot.NewEvenMap(shape.shardCount).GetSlots(node / shape.replicaCount)[0]
			if _, err := executeCommand(ctx, connection, "CLUSTER", "SET-CONFIG-EPOCH", strconv.Itoa(node+1)); err != nil {
				return err
			}
			_, err = executeCommand(ctx, connection, "CLUSTER", "ADDSLOTSRANGE", strconv.Itoa(slots.First), strconv.Itoa(slots.Last))
			return err
		},
		// Gossip alone would take minutes to introduce 320 nodes to each other.
		func(ctx context.Context, connection *respconn.Conn, node int) error {
			return meetNodes(ctx, connection, shape, node)
		},
		func(ctx context.Context, connection *respconn.Conn, node int) (err error) {
			if primary := shape.getFirstNode(node); node != primary {
				_, err = waitForReply(ctx, connection, "OK", "CLUSTER", "REPLICATE", ids[primary])
			}
			return err
		},
		// A node takes slots only from a direct message of a primary that it knows, and direct pings are rare.
		func(ctx context.Context, connection *respconn.Conn, node int) error {
			if node != shape.getFirstNode(node) {
				return nil
			}
			return meetNodes(ctx, connection, shape, shape.countNodes())
		},
		func(ctx context.Context, connection *respconn.Conn, node int) error {
			return waitUntilJoined(ctx, connection, shape, node)
		},
	}
	for _, step := range steps {
		err := shape.visitNodes(ctx, func(ctx context.Context, node int) error {
			connection := &respconn.Conn{Address: formatAddress(shape.getClientPort(node))}
			defer connection.Close()
			return step(ctx, connection, node)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// meetNodes sends a handshake to the nodes below nodeCount, and waits until the node knows exactly all nodes.
func meetNodes(ctx context.Context, connection *respconn.Conn, shape layout, nodeCount int) error {
	for other := range nodeCount {
		if _, err := executeCommand(ctx, connection, "CLUSTER", "MEET", host, strconv.Itoa(shape.getClientPort(other)), strconv.Itoa(shape.getPeerPort(other))); err != nil {
			return err
		}
	}
	_, err := waitForReply(ctx, connection, fmt.Sprintf("cluster_known_nodes:%d\r", shape.countNodes()), "CLUSTER", "INFO")
	return err
}

func waitUntilJoined(ctx context.Context, connection *respconn.Conn, shape layout, node int) error {
	if _, err := waitForReply(ctx, connection, "cluster_state:ok", "CLUSTER", "INFO"); err != nil {
		return err
	}
	if node == shape.getFirstNode(node) {
		return nil
	}
	_, err := waitForReply(ctx, connection, "master_link_status:up", "INFO", "replication")
	return err
}

func executeCommand(ctx context.Context, connection *respconn.Conn, arguments ...string) (string, error) {
	reply, err := connection.Execute(ctx, arguments...)
	if err == nil && reply.Kind == resp.KindError {
		err = fmt.Errorf("%v: %s", arguments, reply.Bytes)
	}
	return string(reply.Bytes), err
}

// waitForReply repeats a command until its reply contains expected.
func waitForReply(ctx context.Context, connection *respconn.Conn, expected string, arguments ...string) (reply string, err error) {
	err = adminclient.RetryUntilSuccess(ctx, func() (err error) {
		if reply, err = executeCommand(ctx, connection, arguments...); err == nil && !strings.Contains(reply, expected) {
			err = fmt.Errorf("the reply to %v lacks %q", arguments, expected)
		}
		return err
	})
	return reply, err
}
