package redissource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// listPrimaries returns the addresses of the servers that hold keys, in ascending order. It fails unless it can rule out any other.
func listPrimaries(ctx context.Context, settings redis.Options) ([]string, error) {
	seed := redis.NewClient(&settings)
	defer seed.Close()
	info := seed.InfoMap(ctx)
	if err := info.Err(); err != nil {
		return nil, fmt.Errorf("%w; check the address, the scheme (rediss:// for TLS) and the --source flags", err)
	}
	// The first name is that of Valkey, and the second that of Redis.
	switch mode := cmp.Or(info.Item("Server", "server_mode"), info.Item("Server", "redis_mode")); {
	case info.Item("Server", "server_name") == "leasekv":
		return nil, errors.New("it is a leasekv cluster; use backup and restore, which also copy holds and request IDs")
	case mode == "sentinel":
		return nil, errors.New("it is a Sentinel, which holds no keys; use the address of its primary, which SENTINEL GET-MASTER-ADDR-BY-NAME returns")
	case mode != "cluster" && info.Item("Cluster", "cluster_enabled") != "1":
		return []string{settings.Addr}, nil
	}
	owners, err := listSlotOwners(ctx, seed)
	if err == nil {
		err = checkOtherPrimaries(ctx, settings, owners)
	}
	return slices.Sorted(maps.Values(owners)), err
}

// listSlotOwners maps the ID of each primary with slots to its address.
func listSlotOwners(ctx context.Context, seed *redis.Client) (map[string]string, error) {
	ranges, err := seed.ClusterSlots(ctx).Result() //nolint:staticcheck // Servers before Redis 7 lack CLUSTER SHARDS.
	if err != nil {
		return nil, err
	}
	owners, slotCount := map[string]string{}, 0
	seedHost, _, _ := net.SplitHostPort(seed.Options().Addr)
	for _, slots := range ranges {
		if len(slots.Nodes) > 0 {
			host, port, _ := net.SplitHostPort(slots.Nodes[0].Addr) // The dial reports an invalid address.
			owners[slots.Nodes[0].ID] = net.JoinHostPort(cmp.Or(host, seedHost), port)
			slotCount += slots.End - slots.Start + 1
		}
	}
	if slotCount != slot.Count {
		return nil, fmt.Errorf("only %d of its cluster's %d slots have a primary", slotCount, slot.Count)
	}
	return owners, nil
}

// checkOtherPrimaries fails if a slot is migrating, or if a primary that some owner knows may have keys without a slot.
// CLUSTER SLOTS shows neither, and each node reports only its own open slots.
func checkOtherPrimaries(ctx context.Context, settings redis.Options, owners map[string]string) error {
	others := map[string]string{}
	for _, id := range slices.Sorted(maps.Keys(owners)) {
		settings.Addr = owners[id]
		nodes, err := fetchNodes(ctx, settings, id)
		if err != nil {
			return fmt.Errorf("primary %s: %w", settings.Addr, err)
		}
		for _, node := range nodes {
			if _, isOwner := owners[node.id]; !isOwner && slices.Contains(node.flags, "master") {
				others[node.id] = node.address
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(others)) {
		settings.Addr = others[id]
		status, err := fetchStatus(ctx, settings, id)
		if err != nil {
			return fmt.Errorf("primary %s has no slot, but may hold keys of a migration: %w; start it, or remove it with CLUSTER FORGET %s", settings.Addr, err, id)
		} else if status.role == "master" && status.keyCount > 0 {
			return fmt.Errorf("primary %s has no slot, but holds %d keys; complete their migration, as with valkey-cli --cluster fix", settings.Addr, status.keyCount)
		}
	}
	return nil
}

// clusterNode is a line of CLUSTER NODES.
type clusterNode struct {
	id, address string
	flags       []string
}

// fetchNodes fails unless the server at settings.Addr has expectedID and no open slot.
func fetchNodes(ctx context.Context, settings redis.Options, expectedID string) (nodes []clusterNode, err error) {
	server := redis.NewClient(&settings)
	defer server.Close()
	text, err := server.ClusterNodes(ctx).Result()
	if redis.HasErrorPrefix(err, "NOPERM") {
		return nil, fmt.Errorf("%w; the user needs +cluster|nodes, which shows the keys of an open migration", err)
	} else if err != nil {
		return nil, err
	}
	const firstSlotIndex = 8
	var actualID string
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) < firstSlotIndex {
			return nil, fmt.Errorf("CLUSTER NODES has the malformed line %.200q", line)
		}
		// The field has the form HOST:PORT@BUS_PORT[,HOSTNAME], without brackets around an IPv6 address.
		address, _, _ := strings.Cut(fields[1], "@")
		if index := strings.LastIndex(address, ":"); index > 0 {
			address = net.JoinHostPort(address[:index], address[index+1:])
		} else {
			address = ""
		}
		node := clusterNode{id: fields[0], address: address, flags: strings.Split(fields[2], ",")}
		if nodes = append(nodes, node); slices.Contains(node.flags, "myself") {
			actualID = node.id
		}
		if index := slices.IndexFunc(fields[firstSlotIndex:], func(field string) bool { return field[0] == '[' }); index >= 0 {
			number, _, _ := strings.Cut(fields[firstSlotIndex+index][1:], "-")
			return nil, fmt.Errorf("slot %s is migrating; wait for the end of the resharding, or complete it, as with valkey-cli --cluster fix", number)
		}
	}
	if actualID != expectedID {
		return nil, fmt.Errorf("the server at that address has the node ID %q, expected %q", actualID, expectedID)
	}
	return nodes, nil
}

func fetchStatus(ctx context.Context, settings redis.Options, expectedID string) (primaryStatus, error) {
	if settings.Addr == "" {
		return primaryStatus{}, errors.New("its address is unknown")
	}
	if _, err := fetchNodes(ctx, settings, expectedID); err != nil {
		return primaryStatus{}, err
	}
	server := redis.NewClient(&settings)
	defer server.Close()
	return parseStatus(server.InfoMap(ctx), settings.DB)
}
