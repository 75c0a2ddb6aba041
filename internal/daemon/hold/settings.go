package hold

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"splay/internal/cluster/state"
)

// Settings are those of packaging/slurm/splay.conf that the service shares with the scripts.
type Settings struct {
	// Gate is the directory in which jobs wait.
	Gate string
	// Priorities are those in splay, by QOS or partition.
	Priorities map[string]int32
}

// ReadSettings has the shell read the file, as the scripts do. All is at its default if there is none.
func ReadSettings(ctx context.Context, path string) (Settings, error) {
	const script = `GATE=/var/lib/splay-slurm PRIORITIES=; [ ! -e "$1" ] || . "$1"; printf '%s\n%s' "$GATE" "$PRIORITIES"`
	path, err := filepath.Abs(path)
	if err != nil {
		return Settings{}, err
	}
	output, err := Exec(ctx, "sh", "-c", script, "sh", path)
	if _, failed := errors.AsType[*exec.ExitError](err); failed {
		return Settings{}, fmt.Errorf("%s cannot be read as a shell script; `sh %[1]s` says why", path)
	}
	gate, pairs, _ := strings.Cut(output, "\n")
	settings := Settings{Gate: gate, Priorities: map[string]int32{}}
	for pair := range strings.FieldsSeq(pairs) {
		name, value, _ := strings.Cut(pair, "=")
		priority, err := strconv.Atoi(value)
		if err != nil || priority < -state.MaxPriority || priority > state.MaxPriority {
			return settings, fmt.Errorf("%s: PRIORITIES: %q is not a name, \"=\" and a whole number from %d to %d", path, pair, -state.MaxPriority, state.MaxPriority)
		}
		settings.Priorities[name] = int32(priority)
	}
	return settings, err
}

// governedFile lists Slurm's names for the nodes that splay governs. By it the gate lets other jobs through while splay is down.
const governedFile = "governed"

// readGoverned returns that list, and whether there is one.
func readGoverned(dir string) (names []string, listed bool, _ error) {
	text, err := os.ReadFile(filepath.Join(dir, governedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	return strings.Fields(string(text)), err == nil, err
}
