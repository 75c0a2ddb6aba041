package api

import (
	"strings"
	"testing"

	pb "splay/api/splayv1"
)

func TestAVariableThatANodeWouldReplaceIsRefused(t *testing.T) {
	for name, refused := range map[string]bool{"MASTER_PORT": true, "PET_NNODES": true, "CUDA_VISIBLE_DEVICES": true, "LOCAL_RANK": false, "PET_MAX_RESTARTS": false} {
		_, err := specOf(&pb.JobSpec{Gpus: 1, Command: []string{"true"}, Env: map[string]string{name: "1"}}, "ada")
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "splay sets "+name) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
