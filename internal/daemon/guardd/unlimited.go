package guardd

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"splay/internal/auth"
)

// ErrUnlimited is why nothing of splay's sets a limit on a node that an operator has taken back.
var ErrUnlimited = errors.New("`splay unlimit` has given this node's accelerators back; run `splay unlimit --undo` to let splay limit them again")

func unlimitedPath(dir string) string { return filepath.Join(dir, "unlimited") }

// Unlimited reports whether the node whose directory is dir is to be left alone.
func Unlimited(dir string) bool {
	_, err := os.Stat(unlimitedPath(dir))
	return err == nil
}

// SetUnlimited records whether a node is to be left alone. The record outlasts a reboot.
func SetUnlimited(dir string, unlimited bool) error {
	if unlimited {
		return errors.Join(os.MkdirAll(dir, 0o700), auth.WriteSecret(unlimitedPath(dir), nil))
	}
	if err := os.Remove(unlimitedPath(dir)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
