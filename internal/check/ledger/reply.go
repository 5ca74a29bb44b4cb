package ledger

import (
	"fmt"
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
)

// FormatArray returns the reply with elements, each of which is an integer, a string, a Reply or a slice of them.
func FormatArray(elements ...any) Reply { return Reply(fmt.Sprintf("%v", elements)) }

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
