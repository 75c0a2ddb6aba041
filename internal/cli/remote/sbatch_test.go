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

func TestTheMatchingFlagsAskForSlurmsCountOfAcceleratorsOrForNone(t *testing.T) {
	for header, want := range map[string]string{
		"--nodes=2 --ntasks-per-node=8 --gpus-per-task=1": "--nodes 2 --gpus 16",
		"--ntasks=16 --ntasks-per-node=8 --gres=gpu:8":    "--gpus 16",
		"--ntasks=16 --gpus-per-task=2":                   "--gpus 32",
		"--ntasks=16 --gres=gpu:8":                        "--gpus N",
		"--nodelist=n1,n2 --gres=gpu:8":                   "--nodelist n1,n2 --gpus N",
		"--nodes=2-4 --gpus-per-node=8":                   "--nodes 2-4 --gpus N",
		"--gres=gpu:2,nvme:100":                           "--gpus N",
		"--gres=nvme:100":                                 "--gpus 0",
		"--gres=gpu:4 -J train -o %x-%j.out":              "--gpus 4 --name train --log train-%j.out",
	} {
		if flags, _ := matchingFlags(batchLine(header)); strings.Join(flags, " ") != want {
			t.Errorf("%s gives %q, want %q", header, flags, want)
		}
	}
}
