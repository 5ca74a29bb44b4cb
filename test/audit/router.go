package main

import (
	"context"
	"math/rand/v2"
	"strings"

	"github.com/redis/go-redis/v9"
)

// router follows the leader of one shard for one goroutine. Unlike the cluster client it never resends,
// so each reply describes the only attempt.
type router struct {
	cluster *cluster
	record  *shardRecord
	random  *rand.Rand
	clients map[string]*redis.Client
	address string
}

func (a *audit) newRouter(record *shardRecord, random *rand.Rand) *router {
	r := &router{cluster: a.cluster, record: record, random: random, clients: map[string]*redis.Client{}}
	r.selectRandomMember()
	return r
}

func (r *router) selectRandomMember() {
	r.record.updateLocked(func() { r.address = r.record.members[r.random.IntN(len(r.record.members))].Address })
}

// sendOnce sends one pipeline to the current node, and selects the node for the next one.
func (r *router) sendOnce(ctx context.Context, requests [][]any) []*redis.Cmd {
	if r.clients[r.address] == nil {
		r.clients[r.address] = redis.NewClient(r.cluster.getNodeOptions(r.address))
	}
	replies := sendPipeline(ctx, r.clients[r.address], requests)
	if err := replies[len(replies)-1].Err(); err != nil {
		switch class, _ := classifyError(err, false); class {
		case "MOVED":
			r.address = err.Error()[strings.LastIndex(err.Error(), " ")+1:]
		case "CLUSTERDOWN", connectionErrorClass:
			r.selectRandomMember()
		}
	}
	return replies
}

func (r *router) closeClients() {
	for _, client := range r.clients {
		client.Close()
	}
}
