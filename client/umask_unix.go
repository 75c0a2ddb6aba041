//go:build unix

package client

import "syscall"

// ownUmask can be read only by setting it, so that is done before anything makes a file.
var ownUmask = func() int {
	mask := syscall.Umask(0o777)
	syscall.Umask(mask)
	return mask
}()
