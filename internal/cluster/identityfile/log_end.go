package identityfile

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// GetLogEndDirectory returns the directory with the storage.LogEnd of each data directory. The identity file itself
// does not hold them, because all nodes of the machine would replace it every second.
func (p Path) GetLogEndDirectory() string { return string(p) + ".log-ends" }

// GetLogEndPath returns the file of id. It outlasts a recovery, so it also exposes a second restore of a snapshot.
func (p Path) GetLogEndPath(id storage.DirectoryID) string {
	return filepath.Join(p.GetLogEndDirectory(), id.String())
}

// StoreLogEnd durably writes record, whose size must be constant and at most a sector. Only the first call for id changes metadata.
func (p Path) StoreLogEnd(id storage.DirectoryID, record []byte) error {
	return p.storeRecord(p.GetLogEndPath(id), record)
}

// GetGrantEndPath returns the file that the machine service writes for id.
func (p Path) GetGrantEndPath(id storage.DirectoryID) string { return p.GetLogEndPath(id) + ".service" }

// StoreGrantEnd durably writes end.
func (p Path) StoreGrantEnd(id storage.DirectoryID, end storage.GrantEnd) error {
	fields, err := binary.Append(nil, binary.LittleEndian, end)
	if err != nil {
		return err
	}
	return p.storeRecord(p.GetGrantEndPath(id), EncodeRecord(fields))
}

// DecodeGrantEnd parses the content of GetGrantEndPath.
func DecodeGrantEnd(data []byte) (storage.GrantEnd, error) {
	return DecodeRecord(data, func(reader *wire.Reader) (end storage.GrantEnd) {
		if _, err := binary.Decode(reader.ReadFixed(binary.Size(end)), binary.LittleEndian, &end); err != nil {
			reader.Fail("%v", err)
		}
		return end
	})
}

func (p Path) storeRecord(path string, record []byte) error {
	if info, err := os.Stat(path); err != nil || info.Size() != int64(len(record)) {
		return p.createLogEnd(path, record)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_DSYNC, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(record)
	return errors.Join(err, file.Close())
}

func (p Path) createLogEnd(path string, record []byte) error {
	if err := os.Mkdir(p.GetLogEndDirectory(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errors.Join(vfs.ReplaceFile(path, record, 0o600), vfs.SyncDirectory(p.GetDirectory()))
}
