package client

import (
	"errors"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

var errMalformedReply = errors.New("the reply lacks a field, or has one of another type")

// fieldReader reads the elements of an array in order. It shares isMalformed with the readers of the nested arrays.
type fieldReader struct {
	array       Reply
	isMalformed *bool
}

func newFieldReader(reply Reply) fieldReader { return fieldReader{reply, new(reply.Kind != KindArray)} }

func (r *fieldReader) hasMore() bool { return r.array.Count > 0 }

func (r *fieldReader) readField(kinds ...resp.Kind) Reply {
	if r.hasMore() {
		if field := r.array.PopElement(); slices.Contains(kinds, field.Kind) {
			return field
		}
	}
	*r.isMalformed = true
	return Reply{}
}

func (r *fieldReader) readInteger() int64 { return r.readField(KindInteger).Integer }

// readString returns an empty string for a null.
func (r *fieldReader) readString() string { return string(r.readField(KindBulk, KindNull).Bytes) }

func (r *fieldReader) readArray() fieldReader {
	return fieldReader{r.readField(KindArray), r.isMalformed}
}

func (r *fieldReader) getReadError() error {
	if *r.isMalformed {
		return notExecutedError{errMalformedReply}
	}
	return nil
}

func (r *fieldReader) getWriteError(requestID string) error {
	if *r.isMalformed {
		return &UnknownOutcomeError{RequestID: requestID, Cause: errMalformedReply}
	}
	return nil
}
