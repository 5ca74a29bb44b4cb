package bench

import (
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// captureDelay is the least time between the reply to an authorization and its capture.
	captureDelay = 100 * time.Millisecond
	// Every hold has the amount 1. One capture in excessCapturePeriod has the amount 2, and so charges its limits again.
	excessCapturePeriod = 4
	// A hold that is left open must not expire during a later load. Within holdSpread, each has its own expiry time.
	minHold    = 10 * 365 * 24 * time.Hour
	holdSpread = 7 * 24 * time.Hour
)

// payment is the part of a request that only AUTHORIZE and CAPTURE use. The request's key is the card.
type payment struct {
	// otherFloors are those of the limits after the card.
	otherFloors [limitCount - 1]version
	holdSeconds uint32
	// capturedAmount is 0 for AUTHORIZE.
	capturedAmount uint8
}

// chargesLimits reports whether the request subtracts 1 from each of its limits.
func (p *payment) chargesLimits() bool { return p.capturedAmount != 1 }

// openHold is an approved authorization that awaits its capture.
type openHold struct {
	captureTime time.Duration
	sequence    uint64
	card        keyID
}

// captureQueue holds the open holds of one worker.
type captureQueue struct {
	holds        fifo.Queue[openHold]
	captureCount int
	// followsCapture alternates the two commands. Otherwise they would come in phases of captureDelay.
	followsCapture bool
}

// takeCapture turns req into the capture of the oldest hold, if that is due.
func (q *captureQueue) takeCapture(req *request) bool {
	q.followsCapture = !q.followsCapture && q.holds.GetLength() > 0 && q.holds.Peek().captureTime <= req.intendedTime
	if q.followsCapture {
		hold := q.holds.Pop()
		req.key, req.sequence, req.capturedAmount = hold.card, hold.sequence, 1
		if q.captureCount++; q.captureCount%excessCapturePeriod == 0 {
			req.capturedAmount++
		}
	}
	return q.followsCapture
}

// beginPayment is beginWrite for the workloads with holds.
func (w *worker) beginPayment(req *request) (isAdmitted bool) {
	if !w.captures.takeCapture(req) {
		req.key, req.holdSeconds = w.load.keys.findCard(req.key), uint32(w.selectHold(req)/time.Second)
	}
	if !req.chargesLimits() {
		return true
	}
	limits := w.load.keys.listLimits(req.key)
	for index, key := range limits {
		if _, isAdmitted := w.checker.beginWrite(key); !isAdmitted {
			w.checker.cancelWrite(limits[:index]...)
			return false
		}
	}
	return true
}

func (w *worker) selectHold(req *request) time.Duration {
	if w.options.Workload == WorkloadExpire {
		return w.options.getExpiryTime() - req.intendedTime.Truncate(time.Second)
	}
	return minHold + time.Duration(req.hashSequence())%holdSpread
}

func (w *worker) loadOtherFloors(req *request) {
	limits := w.load.keys.listLimits(req.key)
	for index, key := range limits[1:] {
		req.otherFloors[index] = w.checker.getFloor(key)
	}
}

func (w *worker) cancelPayment(req *request) {
	if limits := w.load.keys.listLimits(req.key); req.chargesLimits() {
		w.checker.cancelWrite(limits[:]...)
	}
}

var authorizeCommand, captureCommand, holdOption = []byte("AUTHORIZE"), []byte("CAPTURE"), []byte("HOLD")

// paymentEncoder holds the buffers of one request's arguments.
type paymentEncoder struct {
	names     [limitCount]keyName
	text      []byte
	arguments [][]byte
}

// buildArguments returns the command of req, which is valid until the next call.
func (e *paymentEncoder) buildArguments(w *worker, req *request) [][]byte {
	for index, key := range w.load.keys.listLimits(req.key) {
		w.load.keys.formatName(&e.names[index], key)
	}
	e.text = w.appendArgument(e.text[:0], req)
	if requestID := e.text; req.capturedAmount > 0 {
		e.text = append(e.text, 'c')
		captureID := e.text
		e.arguments = append(e.arguments[:0], captureCommand, e.names[0][:], requestID, e.formatNumber(uint32(req.capturedAmount)), captureID)
	} else {
		e.arguments = append(e.arguments[:0], authorizeCommand, e.formatNumber(limitCount), e.names[0][:], e.names[1][:], e.names[2][:],
			amountArgument, requestID, holdOption, e.formatNumber(req.holdSeconds))
	}
	return e.arguments
}

func (e *paymentEncoder) formatNumber(number uint32) []byte {
	offset := len(e.text)
	e.text = strconv.AppendUint(e.text, uint64(number), 10)
	return e.text[offset:]
}

// completePayment is completeReply for AUTHORIZE and CAPTURE.
func (w *worker) completePayment(req *request, reply *resp.Reply, now time.Duration) (mustRepeat bool) {
	balances, isValid := parsePaymentReply(*reply, req.capturedAmount)
	if !isValid {
		w.rejectAnswer(req, WrongValue, fmt.Sprintf("%s returned %.128q of type %q", w.load.getWriteCommand(), reply.Bytes, reply.Kind), now)
		return false
	}
	w.recordSuccess(req, now)
	// From the first reply on, the floors hold the versions that a duplicate must return.
	floors := [limitCount]*version{&req.floor, &req.otherFloors[0], &req.otherFloors[1]}
	for index, key := range w.load.keys.listLimits(req.key) {
		switch floor := floors[index]; {
		case req.capturedAmount > 0:
			if req.chargesLimits() && !req.isDuplicate {
				w.checker.acknowledgeCharge(key)
			}
		case req.isDuplicate:
			w.checker.checkDuplicate(key, *floor, balances[index])
		case w.load.expiry.hasBegun(now):
			*floor = w.load.expiry.checkLateHold(key, balances[index])
		default:
			*floor = w.checker.checkDebit(key, *floor, balances[index])
		}
	}
	if w.options.Workload == WorkloadAuthorize && req.capturedAmount == 0 && !req.isDuplicate {
		w.captures.holds.Push(openHold{now + captureDelay, req.sequence, req.key})
	}
	return !req.isDuplicate && w.selectDuplicate(req, now)
}

// parsePaymentReply accepts only the capture of capturedAmount or, if that is 0, the approval of the amount 1.
func parsePaymentReply(reply resp.Reply, capturedAmount uint8) (balances [limitCount]int64, isValid bool) {
	first, amount := reply.PopElement(), reply.PopElement()
	if capturedAmount > 0 {
		return balances, string(first.Bytes) == "captured" && amount.Integer == int64(capturedAmount) && isFullCapture(reply, amount.Integer)
	}
	reason, key, remaining := reply.PopElement(), reply.PopElement(), reply.PopElement()
	isValid = first.Integer == 1 && amount.Integer == 1 && string(reason.Bytes) == "approved" && key.Kind == resp.KindNull && remaining.Count == limitCount
	for index := range balances {
		balances[index] = remaining.PopElement().Integer
	}
	return balances, isValid
}

// isFullCapture reports whether the last three fields of a reply to CAPTURE show that every limit has spent amount instead of holding 1.
func isFullCapture(fields resp.Reply, amount int64) bool {
	released, held, changes := fields.PopElement(), fields.PopElement(), fields.PopElement()
	isValid := released.Integer == 0 && held.Integer == 0 && changes.Count == limitCount
	for changes.Count > 0 {
		change := changes.PopElement()
		_, spentChange, heldChange := change.PopElement(), change.PopElement(), change.PopElement()
		isValid = isValid && spentChange.Integer == amount && heldChange.Integer == -1
	}
	return isValid
}
