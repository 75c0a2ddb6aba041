package runner

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// Some of the agent's rights outlast a change of account and an exec. They belong to a thread, so the one that is to exec calls these.

// disinherit gives up the agent's session keyring and its ambient capabilities.
// Whoever has a keyring may read all its keys, whatever their owner, and systemd gives one to every service.
func disinherit() error {
	err := joinNewKeyring()
	noKeyrings := errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) // as in a container, where the job has none either
	if err != nil && !noKeyrings {
		return fmt.Errorf("leave the agent's keyring: %w", err)
	}
	_ = unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0) // it fails only in a kernel that has none
	return nil
}

// ownKeyring gives the job a session keyring that its account owns, with the account's own keyring in it, as a login has.
// An account that has used up its quota of keys keeps the keyring from [disinherit], which is as private.
func ownKeyring() {
	_ = joinNewKeyring()
	_, _ = unix.KeyctlInt(unix.KEYCTL_LINK, unix.KEY_SPEC_USER_KEYRING, unix.KEY_SPEC_SESSION_KEYRING, 0, 0)
}

// joinNewKeyring gives the keyring no name, by which others could join it.
func joinNewKeyring() error {
	_, err := unix.KeyctlInt(unix.KEYCTL_JOIN_SESSION_KEYRING, 0, 0, 0, 0)
	return err
}
