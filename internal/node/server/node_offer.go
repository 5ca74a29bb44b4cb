package server

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
)

// NewTableOffer describes this node, which leads term, to the machine service. Its slots must not shrink within term.
func (s *NodeServer) NewTableOffer(term raft.Term) *sharedread.Offer {
	var info []byte
	for _, section := range s.ListInfoSections() {
		if section.Title != "Cluster" && section.Title != "Replication" {
			continue
		}
		for _, field := range section.Fields {
			info = fmt.Appendf(info, "\r\n%s:%v", field[0], field[1])
		}
	}
	return sharedread.NewOffer(term, s.slots, string(info))
}
