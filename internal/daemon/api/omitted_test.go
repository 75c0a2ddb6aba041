package api

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
)

func TestASearchByLabelSaysThatLabelsAreForgotten(t *testing.T) {
	query, err := queryOf("", nil, &pb.JobFilter{Labels: map[string]string{"sweep": "lr"}})
	if err != nil {
		t.Fatal(err)
	}
	for _, trimmed := range []bool{false, true} {
		if query.Match(&state.Job{Trimmed: trimmed}) || *query.unlabelled != trimmed {
			t.Errorf("after a job with Trimmed %v, it says %v", trimmed, *query.unlabelled)
		}
	}
}
