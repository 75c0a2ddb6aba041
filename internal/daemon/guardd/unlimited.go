package guardd

import (
	"errors"
	"os"
	"path/filepath"

	"splay/internal/base/durable"
)

// ErrUnlimited is why nothing of splay's sets a limit on a node that an operator has taken back.
var ErrUnlimited = errors.New("`splay unlimit` has given this node's accelerators back; run `splay unlimit --undo` to let splay limit them again")

// unlimitedPath is a file that exists while a node is to be left alone, and so outlasts a reboot.
// Text in it, which an earlier release wrote, means what the file at partlyPath does.
func unlimitedPath(dir string) string { return filepath.Join(dir, "unlimited") }

// partlyPath is a file that exists beside it until every card has its own limit back. Both are empty, so a full disk takes them.
func partlyPath(dir string) string { return filepath.Join(dir, "unlimited-in-part") }

// Unlimited reports whether the node whose directory is dir is to be left alone.
func Unlimited(dir string) bool {
	_, err := os.Stat(unlimitedPath(dir))
	return err == nil
}

// GivenBack reports whether the node is to be left alone, and no card still has a limit of splay's.
func GivenBack(dir string) bool {
	info, err := os.Stat(unlimitedPath(dir))
	_, partly := os.Stat(partlyPath(dir))
	return err == nil && info.Size() == 0 && errors.Is(partly, os.ErrNotExist)
}

// MarkUnlimited records that a node is to be left alone, and whether every card has its own limit back.
func MarkUnlimited(dir string, givenBack bool) error {
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	if givenBack {
		return errors.Join(durable.Empty(unlimitedPath(dir)), durable.Remove(partlyPath(dir)))
	}
	if err := durable.Empty(partlyPath(dir)); err != nil {
		return err
	}
	return durable.Empty(unlimitedPath(dir))
}

// ClearUnlimited lets splay limit a node again.
func ClearUnlimited(dir string) error {
	if err := durable.Remove(unlimitedPath(dir)); err != nil {
		return err
	}
	return durable.Remove(partlyPath(dir))
}
