package guardd

import (
	"errors"
	"os"
	"path/filepath"

	"splay/internal/base/auth"
	"splay/internal/base/durable"
)

// ErrUnlimited is why nothing of splay's sets a limit on a node that an operator has taken back.
var ErrUnlimited = errors.New("`splay unlimit` has given this node's accelerators back; run `splay unlimit --undo` to let splay limit them again")

// unlimitedPath is a file that exists while a node is to be left alone, and so outlasts a reboot.
// It is empty once every card has its own limit back.
func unlimitedPath(dir string) string { return filepath.Join(dir, "unlimited") }

// Unlimited reports whether the node whose directory is dir is to be left alone.
func Unlimited(dir string) bool {
	_, err := os.Stat(unlimitedPath(dir))
	return err == nil
}

// GivenBack reports whether the node is to be left alone, and no card still has a limit of splay's.
func GivenBack(dir string) bool {
	info, err := os.Stat(unlimitedPath(dir))
	return err == nil && info.Size() == 0
}

// MarkUnlimited records that a node is to be left alone, and whether every card has its own limit back.
func MarkUnlimited(dir string, givenBack bool) error {
	var text []byte
	if !givenBack {
		text = []byte("Not every accelerator has its limit back. Run splay unlimit again.\n")
	}
	return errors.Join(durable.MkdirAll(dir), auth.WriteSecret(unlimitedPath(dir), text))
}

// ClearUnlimited lets splay limit a node again.
func ClearUnlimited(dir string) error { return durable.Remove(unlimitedPath(dir)) }
