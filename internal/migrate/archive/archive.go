package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"sync"

	"filippo.io/age"

	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
)

// prefetchCount is the number of segments that are read at a time.
const prefetchCount = 32

var errNoBase = errors.New("the location holds no base backup: check it, or wait until leasekv archive has stored one of each shard")

// Archive holds bases, which are backups of one shard each, and numbered segments with about a second of all feeds.
type Archive struct {
	Store objectstore.Store
	// Recipients encrypt new objects, and Identities decrypt stored ones. Both may be empty.
	Recipients []age.Recipient
	Identities []age.Identity
}

// readObject passes the header and the stored payload to consume, unless that is nil.
func (a *Archive) readObject(ctx context.Context, name string, consume func(*header, io.Reader) error) (*header, error) {
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	input, err := a.Store.OpenObject(ctx, name)
	if err != nil {
		return nil, openError{err}
	}
	defer input.Close()
	h, stored, err := readHeader(input)
	if err == nil && h.name != name {
		err = fmt.Errorf("the object was written as %q", h.name)
	}
	if err == nil && consume != nil {
		err = consume(h, stored)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return h, nil
}

// listBases returns the bases of each shard in the order in which they were planned. It ignores other objects.
func (a *Archive) listBases(ctx context.Context) (map[int][]baseID, error) {
	names, err := a.Store.ListObjects(ctx, baseDirectory, "")
	bases := map[int][]baseID{}
	for _, name := range names {
		var id baseID
		if _, err := fmt.Sscanf(name, baseNameFormat, &id.shard, &id.time, &id.firstSegment, &id.chainID); err == nil && id.formatName() == name && id.firstSegment > 0 {
			bases[id.shard] = append(bases[id.shard], id)
		}
	}
	for _, ids := range bases {
		slices.SortStableFunc(ids, func(a, b baseID) int { return cmp.Compare(a.firstSegment, b.firstSegment) })
	}
	return bases, err
}

// listSegments returns the numbers from first on, in order. It ignores other objects.
func (a *Archive) listSegments(ctx context.Context, first uint64) (numbers []uint64, err error) {
	names, err := a.Store.ListObjects(ctx, segmentDirectory, formatSegmentName(max(first, 1)-1))
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err == nil && formatSegmentName(number) == name {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// segment has a header, or else the reason why the segments from number to lastNumber are unusable.
type segment struct {
	*header
	number, lastNumber uint64
	err                error
}

// readSegments yields the segments from first on, in order, after a concurrent call of consume. numbers is a result of listSegments.
func (a *Archive) readSegments(ctx context.Context, first uint64, numbers []uint64, consume func(*header, io.Reader) error) iter.Seq[segment] {
	return func(yield func(segment) bool) {
		var readers sync.WaitGroup
		ctx, cancel := context.WithCancel(ctx)
		defer readers.Wait()
		defer cancel()
		var results []chan segment
		for index, number := range numbers {
			for _, ahead := range numbers[index+len(results) : min(index+prefetchCount, len(numbers))] {
				result := make(chan segment, 1)
				results = append(results, result)
				readers.Go(func() {
					h, err := a.readObject(ctx, formatSegmentName(ahead), consume)
					result <- segment{h, ahead, ahead, err}
				})
			}
			if first < number && !yield(segment{nil, first, number - 1, &missingError{first, number - 1}}) || !yield(<-results[0]) {
				return
			}
			first, results = number+1, results[1:]
		}
	}
}

type missingError struct{ first, last uint64 }

func (e *missingError) Error() string {
	return fmt.Sprintf("the segments from %s to %s are missing", formatSegmentName(e.first), formatSegmentName(e.last))
}

func (*missingError) Is(target error) bool { return target == fs.ErrNotExist }

// openError is a failure of the store, which says nothing about the content of the object.
type openError struct{ error }

func (e openError) Unwrap() error { return e.error }
