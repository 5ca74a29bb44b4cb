package sharedread

import "slices"

// maxRetainedSize bounds the bytes of keys, and the requests, for which a waitList keeps memory that it does not use.
const maxRetainedSize = 4 << 10

// waitList holds, in their order, the reads of one slot that wait for an apply. Only the first is tried again, so
// thousands of reads of a hot key cost no more than one.
type waitList[W any] struct {
	slot int
	// The requests before firstIndex have ended.
	requests   []request[W]
	firstIndex int
	keys       keyBuffer
}

// waitLists holds the lists of a Queue. Their requests precede those of the same slot in Queue.requests.
type waitLists[W any] struct {
	bySlot       map[int]*waitList[W]
	active, free []*waitList[W]
	// keyCount and keySize are the totals of all requests.
	keyCount, keySize int
}

func (w *waitLists[W]) countKeys(r *request[W], sign int) {
	for _, key := range r.keys {
		w.keyCount, w.keySize = w.keyCount+sign, w.keySize+sign*len(key)
	}
}

func (w *waitLists[W]) addRequest(r *request[W]) {
	list := w.bySlot[r.slot]
	if list == nil {
		if last := len(w.free) - 1; last >= 0 {
			list, w.free = w.free[last], w.free[:last]
		} else {
			list = new(waitList[W])
		}
		list.slot, w.bySlot[r.slot], w.active = r.slot, list, append(w.active, list)
	}
	if len(list.keys.data) >= maxRetainedSize {
		list.keys = keyBuffer{} // The waiting requests keep the old one alive.
	}
	r.keys = list.keys.copyKeys(r.keys)
	list.requests = append(list.requests, *r)
	w.countKeys(r, 1)
}

// finishRequests calls finishPrefix for each list. That returns the number of requests that it has ended.
func (w *waitLists[W]) finishRequests(finishPrefix func(requests []request[W]) int) {
	const maxFreeCount = 64
	w.active = slices.DeleteFunc(w.active, func(list *waitList[W]) bool {
		for range finishPrefix(list.requests[list.firstIndex:]) {
			w.countKeys(&list.requests[list.firstIndex], -1)
			list.firstIndex++
		}
		if 2*list.firstIndex >= len(list.requests) {
			list.requests, list.firstIndex = slices.Delete(list.requests, 0, list.firstIndex), 0
		}
		if len(list.requests) > 0 {
			return false
		}
		if delete(w.bySlot, list.slot); len(w.free) < maxFreeCount && cap(list.requests) <= maxRetainedSize {
			list.keys.clearKeys()
			w.free = append(w.free, list)
		}
		return true
	})
}
