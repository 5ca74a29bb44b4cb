package ledger

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// Reply is a reply as comparable text, such as "[1 30 approved nil [70 20]]". An error is its code, and for
// NOHOLD also the status.
type Reply string

// The replies without parameters.
const (
	OK         Reply = "OK"
	Nil        Reply = "nil"
	NoKey      Reply = "NOKEY"
	IDConflict Reply = "IDCONFLICT"
	Held       Reply = "HELD"
	WrongKeys  Reply = "WRONGKEYS"
	NoVoid     Reply = "NOVOID"
)

// FormatArray returns the reply with elements, each of which is an integer, a string, a Reply or a slice of them.
func FormatArray(elements ...any) Reply { return Reply(fmt.Sprintf("%v", elements)) }

// FormatFlag returns 1 or 0.
func FormatFlag(isSet bool) Reply {
	if isSet {
		return "1"
	}
	return "0"
}

// IsApproval reports whether r, the reply to an Authorize or a Debit, approves it.
func (r Reply) IsApproval() bool { return strings.HasPrefix(string(r), "[1 ") }

// FormatHolds returns the reply to Holds. It omits the cursor and the TTLs, and sorts holds.
func FormatHolds(holds []Reply) Reply {
	slices.Sort(holds)
	return Reply(fmt.Sprint(holds))
}

// ConvertReply returns the Reply of a server's reply to c.
func (c *Command) ConvertReply(reply resp.Reply) Reply {
	page := reply
	if c.Name != Holds || ConvertReply(page.PopElement()) != "0" {
		return ConvertReply(reply)
	}
	var holds []Reply
	for list := page.PopElement(); list.Count > 0; {
		fields := list.PopElement()
		id, heldAmount, settled, _, shares := fields.PopElement(), fields.PopElement(), fields.PopElement(), fields.PopElement(), fields.PopElement()
		holds = append(holds, FormatArray(ConvertReply(id), ConvertReply(heldAmount), ConvertReply(settled), ConvertReply(shares)))
	}
	return FormatHolds(holds)
}

// FormatNoHold returns the error for an ID that has status and is no hold.
func FormatNoHold(status string) Reply { return Reply("NOHOLD " + status) }

// ConvertError returns the Reply of an error message.
func ConvertError(message string) Reply {
	code, details, _ := strings.Cut(message, " ")
	if status, _, _ := strings.Cut(details, " "); code == "NOHOLD" {
		return FormatNoHold(status)
	}
	return Reply(code)
}

// ConvertReply returns the Reply of a server's reply.
func ConvertReply(reply resp.Reply) Reply {
	switch reply.Kind {
	case resp.KindError:
		return ConvertError(string(reply.Bytes))
	case resp.KindNull:
		return Nil
	case resp.KindInteger:
		return Reply(fmt.Sprint(reply.Integer))
	case resp.KindArray:
		var elements []any
		for reply.Count > 0 {
			elements = append(elements, ConvertReply(reply.PopElement()))
		}
		return FormatArray(elements...)
	}
	return Reply(reply.Bytes)
}
