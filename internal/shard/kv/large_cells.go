package kv

// Removing a record hashes it, moves another into its cell and returns memory to the kernel, and a command of a
// few bytes can remove megabytes. So a large record keeps its hash, and its removal only unlinks its cell. A new
// record reuses that cell, or RunMaintenance frees it (journal/large-values.md).

// minLargeSize is the cell size from which that work would exceed the cost of the lookup.
const minLargeSize = 1 << 10

var firstLargeClass = findSizeClass(minLargeSize)

func (r reference) isLarge() bool { return r.getClass() >= firstLargeClass }

// largeCell describes one cell of a large size class.
type largeCell struct {
	hash uint64
	// unlinkEpoch is 0 for a cell in use. Otherwise it is the number of the first snapshot that omits the record.
	unlinkEpoch int
	// listIndex is the index of an unlinked cell in largeClass.unlinked.
	listIndex int
}

type largeClass struct {
	cells    []largeCell
	unlinked []reference
}

// largeCells describes the large cells of a keyTable. The zero value is empty.
type largeCells struct {
	classes []largeClass // from firstLargeClass
	// unlinkedSize is the size of the unlinked cells.
	unlinkedSize  int64
	snapshotCount int
}

func (l *largeCells) getClass(class int) *largeClass {
	for len(l.classes) <= class-firstLargeClass {
		l.classes = append(l.classes, largeClass{})
	}
	return &l.classes[class-firstLargeClass]
}

func (l *largeCells) getCell(cell reference) *largeCell {
	class := l.getClass(cell.getClass())
	if cell.getPosition() == len(class.cells) {
		class.cells = append(class.cells, largeCell{})
	}
	return &class.cells[cell.getPosition()]
}

func (l *largeCells) isUnlinked(cell reference) bool {
	return cell.isLarge() && l.getCell(cell).unlinkEpoch != 0
}

// isInSnapshot reports whether cell was in use when the last snapshot began.
func (l *largeCells) isInSnapshot(cell reference) bool {
	return !l.isUnlinked(cell) || l.getCell(cell).unlinkEpoch > l.snapshotCount
}

func (l *largeCells) addUnlinked(cell reference) {
	class := l.getClass(cell.getClass())
	*l.getCell(cell) = largeCell{unlinkEpoch: l.snapshotCount + 1, listIndex: len(class.unlinked)}
	class.unlinked = append(class.unlinked, cell)
	l.unlinkedSize += int64(cellSizes[cell.getClass()])
}

func (l *largeCells) findUnlinked(class int) (cell reference, found bool) {
	if class < firstLargeClass || len(l.getClass(class).unlinked) == 0 {
		return 0, false
	}
	return l.getClass(class).unlinked[0], true
}

// claimUnlinkedCell prepares an unlinked cell for being overwritten.
func (t *keyTable) claimUnlinkedCell(cell reference) {
	var record keyRecord
	t.readRecord(cell, &record)
	t.snapshot.preserveRecord(cell, &record)
	class, index := t.large.getClass(cell.getClass()), t.large.getCell(cell).listIndex
	last := class.unlinked[len(class.unlinked)-1]
	class.unlinked[index], t.large.getCell(last).listIndex = last, index
	class.unlinked = class.unlinked[:len(class.unlinked)-1]
	*t.large.getCell(cell) = largeCell{}
	t.large.unlinkedSize -= int64(cellSizes[cell.getClass()])
}

// freeUnlinkedCells frees cells of about size bytes in all, and at least one if there is any.
func (t *keyTable) freeUnlinkedCells(size int) {
	for class := firstLargeClass; size > 0 && t.large.unlinkedSize > 0; {
		cell, found := t.large.findUnlinked(class)
		if !found {
			class++
			continue
		}
		if last := t.cells.getLastCell(class); t.large.isUnlinked(last) {
			cell = last
		}
		t.claimUnlinkedCell(cell)
		t.freeCell(cell)
		size -= cellSizes[class]
	}
}

// GetCopiedSize returns a running total of the bytes of stored values that commands have copied.
func (s *State) GetCopiedSize() int { return s.copiedSize }

// EstimateCopiedSize returns what command, a value of AppendCommand, may add to GetCopiedSize. That work is not
// proportional to the size of the command. getPendingSize bounds each value that is written before command is applied.
func (s *State) EstimateCopiedSize(command []byte, getPendingSize func() int) int {
	operation, decoded := getOperation(PeekOp(command)), &s.estimated
	if operation.copiesValue == nil || DecodeCommand(command, decoded) != nil || len(decoded.Keys) == 0 || !operation.copiesValue(decoded) {
		return 0
	}
	size := getPendingSize()
	if len(s.keys.large.classes) > 0 {
		value, _ := s.GetValue(decoded.Keys[0])
		size = max(size, len(value))
	}
	if operation.hasRequestID && len(s.transactions.large.classes) > 0 {
		s.loadMutableTransaction(ComputeRequestDigest(decoded.Keys[0], decoded.RequestID), &s.related)
		size = max(size, len(s.related.payload))
	}
	return size
}
