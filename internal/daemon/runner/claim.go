package runner

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"os"

	"splay/internal/base/bounded"
)

// claimSuffix ends the name of the file that stands for a task from just before its claim until its directory is made.
const claimSuffix = ".claim"

// claim returns the number with which this node claims the task. An agent may stop after the controllers have
// taken its claim and before it has begun the task, so the next agent must come to the same number. One on a disk
// that has gone back must not, and so the number depends on the kernel's boot too.
func (d taskDir) claim() uint64 {
	seed, err := bounded.ReadFile(string(d)+claimSuffix, bounded.Small)
	if err != nil || len(seed) == 0 {
		seed = []byte(rand.Text())
		_ = os.WriteFile(string(d)+claimSuffix, seed, 0o600) // without it, a restart just now loses the attempt
	}
	sum := sha256.Sum256(append(seed, bootID()...))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

func (d taskDir) dropClaim() { _ = os.Remove(string(d) + claimSuffix) }
