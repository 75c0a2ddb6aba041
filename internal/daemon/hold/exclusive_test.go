package hold

import (
	"strings"
	"testing"
)

// The one job on n1 has all its accelerators by --exclusive. It has no licence, and Slurm does not account for them.
// The second job shares n2, and has none.
func TestAnExclusiveJobWithNoLicenceGetsItsTimeBack(t *testing.T) {
	r := newNodesRig(t)
	r.answers["sinfo"] = strings.ReplaceAll(r.answers["sinfo"], "n1|n1|none|mix", "n1|n1|gpu:8|alloc")
	r.answers["--nodelist=n1,n2,n3,n4,n5"], r.answers["squeue"], r.nodes = "1|N/A|N/A|N/A|N/A|cpu=16|(null)\n", "1|5:00\n2|5:00\n3|5:00\n", nil
	r.answers["sinfo"] = strings.ReplaceAll(r.answers["sinfo"], "n2|n2|none", "n2|n2|gpu:1")
	r.answers["--nodelist=n1,n2"] = "1|NO\n2|OK\n"
	r.after(0, "")
	if err := r.Outage(t.Context(), r.now.Add(steadyFor)); err != nil {
		t.Fatal(err)
	}
	if did := r.did(); did != "update JobId=1 TimeLimit=6" {
		t.Errorf("did %q", did)
	}
}
