package remote

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const batchScript = `#!/bin/bash
# Train.
#SBATCH -J "big run" --nodes=2   # a comment --hold
#SBATCH --gres=gpu:h100:8 -t 1-00:00
#SBATCH --ntasks-per-node 8 -c4 -p batch
#SBATCH --dependency=afterany:41 -o %j.out

srun train
#SBATCH --array=0-9
`

func TestABatchScriptIsRefusedWithTheMatchingFlags(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "train.sbatch")
	if err := os.WriteFile(path, []byte(batchScript), 0o600); err != nil {
		t.Fatal(err)
	}
	_, asFile := readJobFile(path, nil)
	for how, err := range map[string]error{
		"as a job file": asFile,
		"as a command":  (&jobFile{Command: command{path, "argument"}}).refuseBatchScript(),
		"under bash":    (&jobFile{Command: command{"/bin/bash", "train.sbatch"}, Dir: dir}).refuseBatchScript(),
	} {
		for _, want := range []string{
			"--nodes 2 --gpus 16 --model h100 --time 1-00:00 --cpus 32 --after any:41 --log ", "%j.out", "big run",
			"These have no flag: ntasks-per-node, partition.", "--mpi", "beneath Slurm",
		} {
			if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "array") {
				t.Errorf("%s: want %q in %v", how, want, err)
			}
		}
	}
	for _, words := range []command{{"cat", path}, {"bash", "-c", path}, {dir}, {"absent"}, nil} {
		if err := (&jobFile{Command: words}).refuseBatchScript(); err != nil {
			t.Errorf("%q: %v", words, err)
		}
	}
}
