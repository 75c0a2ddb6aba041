package site

import (
	"slices"
	"strings"
)

// PlacementVariable reports whether splay sets a variable to tell each task where it is, so that a job cannot give it a value.
func PlacementVariable(name string) bool {
	own := []string{
		"CUDA_VISIBLE_DEVICES", "CUDA_DEVICE_ORDER", "RANK", "WORLD_SIZE", "SPLAY_JOB", "SPLAY_ATTEMPT", "SPLAY_GPUS", "SPLAY_NODE_GPUS",
		"SPLAY_HOOK", "SPLAY_NOTICE", "SPLAY_TASK", "SPLAY_ARRAY_JOB", "SPLAY_ARRAY_INDEX", "SPLAY_HOSTFILE", "SPLAY_PEERS",
	}
	alsoForTorchrun := []string{"NNODES", "NODE_RANK", "NPROC_PER_NODE", "MASTER_ADDR", "MASTER_PORT"}
	return slices.Contains(own, name) || slices.Contains(alsoForTorchrun, strings.TrimPrefix(name, "PET_"))
}
