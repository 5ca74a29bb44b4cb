package resp

// AppendConverted appends reply, a complete and valid encoding in Version3, for a client that speaks version.
// It converts nulls and maps, which are the only types of Version3 that nodes use.
func AppendConverted(buffer []byte, version Version, reply []byte) []byte {
	if version == Version3 || reply[0] == byte(KindBulk) {
		return append(buffer, reply...)
	}
	for {
		element, size, _ := parseElement(reply)
		switch {
		case size == 0:
			return buffer
		case element.Kind == KindNull:
			buffer = AppendNull(buffer, version)
		case element.Kind == KindMap:
			buffer = AppendArrayHeader(buffer, element.Count)
		default:
			buffer = append(buffer, reply[:size]...)
		}
		reply = reply[size:]
	}
}
