package raft

import "encoding/base64"

// MarshalText returns the binary encoding in base64. JSON strings would alter a binary Location.
func (m Membership) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, appendMembership(nil, m)), nil
}

// UnmarshalText parses the output of MarshalText.
func (m *Membership) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		*m, err = DecodeMembership(data)
	}
	return err
}
