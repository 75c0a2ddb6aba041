package hold

import (
	"strings"
	"testing"

	"splay/test/openbug"
)

// The one job on n1 has all its accelerators by --exclusive. It has no licence, and Slurm does not account for them.
func TestAnExclusiveJobWithNoLicenceGetsItsTimeBack(t *testing.T) {
	r := newNodesRig(t)
	r.answers["sinfo"] = strings.ReplaceAll(r.answers["sinfo"], "n1|n1|none|mix", "n1|n1|gpu:8|alloc")
	r.answers["--nodelist=n1,n2,n3,n4,n5"], r.answers["squeue"], r.nodes = "1|N/A|N/A|N/A|N/A|cpu=16|(null)\n", "1|5:00\n", nil
	r.after(0, "")
	if err := r.Outage(t.Context(), r.now.Add(steadyFor)); err != nil {
		t.Fatal(err)
	}
	did := r.did()
	if did != "" && did != "update JobId=1 TimeLimit=6" {
		t.Fatalf("did %q", did)
	}
	openbug.Expect(t, "Slurm's exclusive job may get no time back", did == "", "its limit was not extended")
}
