package slot

import "encoding/binary"

// BuildShortestKey returns a key of two bytes in the slot number. It runs the CRC backwards, and is too short for a hash tag.
func BuildShortestKey(number int) (key [2]byte) {
	crc := uint16(number)
	for range 16 {
		crc = (crc^(crc&1)*0x1021)>>1 | crc<<15
	}
	binary.BigEndian.PutUint16(key[:], crc)
	return key
}
