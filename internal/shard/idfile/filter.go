package idfile

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/FastFilter/xorfilter"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// A filter is a binary fuse filter: a key's fingerprint is the XOR of three 16-bit cells. It takes 18 bits for each key.
// The top bit of a cell makes its parity even, because a flipped bit would otherwise hide a request ID. The other 15
// match a new key with the probability 2^-15. The probe is part of the file format, so only the construction is the library's.
type filter struct {
	filterShape
	shapeChecksum uint64
	cells         []byte
}

type filterShape struct {
	seed                        uint64
	segmentLength, segmentCount uint32
}

const (
	cellSize        = 2
	fingerprintMask = 1<<15 - 1
	cellsPerKey     = 3
)

func (s *filterShape) measureFilter() int {
	return (int(s.segmentCount) + cellsPerKey - 1) * int(s.segmentLength) * cellSize
}

func (s *filterShape) computeChecksum() uint64 {
	return s.seed ^ uint64(s.segmentLength)<<32 ^ uint64(s.segmentCount)
}

// buildFilter may reorder keys.
func buildFilter(keys []uint64) (filter, error) {
	built, err := xorfilter.NewBinaryFuse[uint16](keys)
	if err != nil {
		return filter{}, err
	}
	shape, cells := filterShape{built.Seed, built.SegmentLength, built.SegmentCount}, make([]byte, 0, cellSize*len(built.Fingerprints))
	for _, cell := range built.Fingerprints {
		cell &= fingerprintMask
		cells = binary.LittleEndian.AppendUint16(cells, cell|uint16(bits.OnesCount16(cell))<<15)
	}
	return filter{shape, shape.computeChecksum(), cells}, nil
}

// locateCells returns the offsets of the cells of key, and its fingerprint.
func (s *filterShape) locateCells(key uint64) (first, second, third uint32, fingerprint uint16) {
	hash := key + s.seed
	hash = (hash ^ hash>>33) * 0xff51afd7ed558ccd
	hash = (hash ^ hash>>33) * 0xc4ceb9fe1a85ec53
	hash ^= hash >> 33
	start, _ := bits.Mul64(hash, uint64(s.segmentCount*s.segmentLength))
	first, mask := uint32(start), s.segmentLength-1
	second, third = (first+s.segmentLength)^uint32(hash>>18)&mask, (first+2*s.segmentLength)^uint32(hash)&mask
	return first * cellSize, second * cellSize, third * cellSize, uint16(hash ^ hash>>32)
}

// probe is the lookup of one key in one filter.
type probe struct {
	cells            [cellsPerKey]*[cellSize]byte
	fingerprint, sum uint16
}

// beginProbe returns false if it finds corrupt memory.
func (f *filter) beginProbe(p *probe, key uint64) (isIntact bool) {
	if f.shapeChecksum != f.computeChecksum() {
		return false
	}
	first, second, third, fingerprint := f.locateCells(key)
	p.cells[0], p.cells[1], p.cells[2] = (*[cellSize]byte)(f.cells[first:]), (*[cellSize]byte)(f.cells[second:]), (*[cellSize]byte)(f.cells[third:])
	p.fingerprint = fingerprint
	return true
}

// loadCells holds little except loads, so that the processor overlaps their cache misses.
func loadCells(probes []probe) {
	for index := range probes {
		p := &probes[index]
		p.sum = binary.LittleEndian.Uint16(p.cells[0][:]) ^ binary.LittleEndian.Uint16(p.cells[1][:]) ^ binary.LittleEndian.Uint16(p.cells[2][:])
	}
}

// getResult never reports a key of the file as absent, unless it also reports corrupt memory.
func (p *probe) getResult() (mayContain, isIntact bool) {
	return (p.sum^p.fingerprint)&fingerprintMask == 0, bits.OnesCount16(p.sum)&1 == 0 || defect.Sealed == defect.IDFilterWithoutParity
}

// containsAll reports whether f is intact and matches each of keys.
func (f *filter) containsAll(keys []uint64) bool {
	var probes [1]probe
	return !slices.ContainsFunc(keys, func(key uint64) bool {
		if !f.beginProbe(&probes[0], key) {
			return true
		}
		loadCells(probes[:])
		mayContain, isIntact := probes[0].getResult()
		return !mayContain || !isIntact
	})
}
