package node

import (
	"context"
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// maxFeedPageSize ends a page, so that copying it delays other requests by about a tenth of a millisecond.
const maxFeedPageSize = 256 << 10

func (b slotBackend) ReadFeed(ctx context.Context, request adminapi.FeedRequest) (adminapi.FeedPage, error) {
	return fetchResult(ctx, b.adminBackend, func(done func(adminapi.FeedPage, error)) {
		finishRead := readCallback(func(err error) {
			if err != nil {
				done(adminapi.FeedPage{}, err)
			} else {
				done(b.node.readFeedPage(request))
			}
		})
		b.node.replica.ResolveTimestamp(request.MinTimestamp)
		if err := b.node.replica.WaitForQuorumRead(finishRead); err != nil {
			finishRead(err)
		}
	})
}

func (n *node) readFeedPage(request adminapi.FeedRequest) (adminapi.FeedPage, error) {
	state := n.replica.GetState()
	page := adminapi.FeedPage{Cursor: request.Cursor, Timestamp: state.GetTimestamp(), LogTime: state.GetTime(), ServedSlots: n.server.ListServedSlots()}
	if request.IsFromEnd || state.GetFeedEnd() == kv.FeedBeginning && request.Cursor == kv.FeedOldest {
		page.Cursor = state.GetFeedEnd()
	}
	err := state.ReadFeed(page.Cursor, func(id kv.FeedID, encoded []byte) bool {
		if page.RecordCount > 0 && id.History != page.Cursor.History {
			return false
		}
		page.Cursor, page.RecordCount, page.Records = id, page.RecordCount+1, wire.AppendBytes(page.Records, encoded)
		return len(page.Records) < maxFeedPageSize
	})
	if page.IsAtEnd = page.Cursor == state.GetFeedEnd(); errors.Is(err, kv.ErrFeedTrimmed) || errors.Is(err, kv.ErrFeedForeign) || errors.Is(err, kv.ErrFeedAhead) {
		page, err = adminapi.FeedPage{Gap: err.Error()}, nil
	}
	return page, errors.Join(err, state.CheckIntegrity())
}
