package client

import (
	"cmp"
	"runtime"
)

// inTransit is the request.laterShard of a request between two shards. Only its transfer may use that request.
var inTransit = new(shard)

// transfer takes a request to the new shard of its slot. It runs outside the mutex of source.
type transfer struct {
	source *shard
	routed routedRequest
}

// submitRequest returns the result of the request if no shard takes it.
func (t *transfer) submitRequest() error {
	cause := t.source.client.routeRequest(t.routed)
	if cause == nil {
		return nil
	}
	r := t.routed.Payload
	r.isFinished = true
	r.laterShard.Store(t.source)
	return r.describeFailure(cause)
}

func (r *request) getShard() *shard { return cmp.Or(r.laterShard.Load(), r.firstShard) }

// cancelRequest is shard.cancelRequest for the shard that holds r.
func (r *request) cancelRequest(cause error) error {
	for ; ; runtime.Gosched() {
		if s := r.getShard(); s != inTransit {
			if isHeld, err := s.cancelRequest(r, cause); isHeld {
				return err
			}
		}
	}
}
