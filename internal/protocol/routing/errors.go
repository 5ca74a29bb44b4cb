package routing

import (
	"bytes"
	"net"
	"strconv"
)

// ErrorClass says what an error reply implies for the request that caused it.
type ErrorClass uint8

const (
	// Final errors would recur on a retry.
	Final ErrorClass = iota
	// Moved means that the request was not executed and that another node may lead the shard.
	Moved
	// Refused means that the request was not executed and may succeed later.
	Refused
	// Uncertain means that a write may or may not take effect.
	Uncertain
)

// ClassifyError classifies the text of an error reply, given without the leading '-'.
func ClassifyError(text []byte) ErrorClass {
	code, _, _ := bytes.Cut(text, []byte{' '})
	switch string(code) {
	case "MOVED":
		return Moved
	case "TRYAGAIN", "CLUSTERDOWN", "LOADING", "MASTERDOWN":
		return Refused
	case "UNCERTAIN":
		return Uncertain
	}
	return Final
}

// ParseMoved returns the address in the error text "MOVED <slot> <host>:<port>", in the form that
// net.Dial accepts. An empty host stands for the host of senderAddress.
func ParseMoved(text []byte, senderAddress string) (address string, isValid bool) {
	fields := bytes.Fields(text)
	if len(fields) != 3 || string(fields[0]) != "MOVED" {
		return "", false
	}
	// Redis writes IPv6 hosts without brackets, so the last colon is the separator.
	separator := bytes.LastIndexByte(fields[2], ':')
	if separator < 0 {
		return "", false
	}
	port, err := strconv.ParseInt(string(fields[2][separator+1:]), 10, 32)
	if err != nil {
		return "", false
	}
	return joinAddress(string(bytes.Trim(fields[2][:separator], "[]")), port, senderAddress)
}

func joinAddress(host string, port int64, senderAddress string) (address string, isValid bool) {
	if host == "" {
		host, _, _ = net.SplitHostPort(senderAddress)
	}
	address = net.JoinHostPort(host, strconv.FormatInt(port, 10))
	_, _, err := net.SplitHostPort(address)
	if err != nil || host == "" || port <= 0 || port > 65535 {
		return "", false
	}
	return address, true
}

// RefusalError is an error reply that is not Final.
type RefusalError struct{ Message string }

func (e *RefusalError) Error() string { return e.Message }
