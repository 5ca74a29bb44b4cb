package storage

import "github.com/bellhaven-pay/leasekv/internal/sys/vfs"

// wrappingFS passes every file of its one directory through wrapFile.
type wrappingFS struct {
	vfs.FS
	vfs.Directory
	wrapFile func(vfs.File) vfs.File
	// wrapSync, if not nil, must call sync, which syncs the directory.
	wrapSync func(sync func() error) error
}

func (w *wrappingFS) LockDirectory(path string) (_ vfs.Directory, err error) {
	w.Directory, err = w.FS.LockDirectory(path)
	return w, err
}

func (w *wrappingFS) Create(name string) (vfs.File, error) {
	file, err := w.Directory.Create(name)
	return w.wrapFile(file), err
}

func (w *wrappingFS) Open(name string) (vfs.File, error) {
	file, err := w.Directory.Open(name)
	return w.wrapFile(file), err
}

func (w *wrappingFS) Sync(files ...vfs.File) error {
	sync := func() error { return w.Directory.Sync(files...) }
	if w.wrapSync == nil {
		return sync()
	}
	return w.wrapSync(sync)
}
