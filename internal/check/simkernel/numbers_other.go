//go:build !amd64

package simkernel

// sysEpollWait is no system call on this architecture.
const sysEpollWait = ^uintptr(0)
