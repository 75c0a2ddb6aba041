package history

import (
	"strings"
	"testing"

	pb "splay/api/splayv1"
)

func TestAnAlertLevelIsNoLimitOfTheReport(t *testing.T) {
	alert := &pb.Finding{Series: alertPrefix + "swing/1s", Compliance: pb.Compliance_COMPLIANCE_EXCEEDED}
	report := &pb.GridReport{Findings: []*pb.Finding{{Series: Site, Compliance: pb.Compliance_COMPLIANCE_KEPT}, alert}}
	if said := Summary(report)[0]; !strings.HasPrefix(said, "Limits: 0 exceeded, 0 unproven, and 1 kept") {
		t.Errorf("the report begins %q", said)
	}
	if record := findingCells(alert)["record"]; record != "alert" {
		t.Errorf("its row is a %q", record)
	}
}
