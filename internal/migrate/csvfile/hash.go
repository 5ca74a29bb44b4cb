package csvfile

import (
	"errors"
	"net/url"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// formatHash returns the fields of hash as the query of a URL.
func formatHash(hash kv.Hash) string {
	var pairs []string
	for field, value := range hash.ListFields() {
		pairs = append(pairs, url.QueryEscape(string(field))+"="+url.QueryEscape(string(value)))
	}
	return strings.Join(pairs, "&")
}

// parseHash is the inverse of formatHash. url.ParseQuery would lose the order.
func parseHash(text string) (hash kv.Hash, err error) {
	fields := map[string]bool{}
	for pair := range strings.SplitSeq(text, "&") {
		escapedField, escapedValue, hasValue := strings.Cut(pair, "=")
		field, fieldErr := url.QueryUnescape(escapedField)
		value, valueErr := url.QueryUnescape(escapedValue)
		if !hasValue || fieldErr != nil || valueErr != nil || fields[field] {
			return nil, errors.New("the value of a hash must be distinct fields in the form of a URL's query, such as name=Ann+Lee&tier=2")
		}
		hash, fields[field] = hash.AppendField([]byte(field), []byte(value)), true
	}
	return hash, migrate.CheckHashLimits(len(fields), len(hash))
}
