package cli

import (
	"encoding/csv"
	"strings"
	"testing"
	"time"
)

func TestUsageAsATableAndForASpreadsheet(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect(`submit --gpus 2 --label project==SUM(A1),"x";@y -- true`, 0)
	const line = "usage --from 1970-01 --label project"
	for deadline := time.Now().Add(time.Minute); !strings.Contains(sh.expect(line, 0), "SUM") && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
	sh.expect(line, 0, "PROJECT GPU-HOURS ENERGY", "(without the label)", "once a minute")
	sh.expect("usage --from 1970-01 -o json", 0, `"name": "default"`, `"gpu_s"`)
	rows, err := csv.NewReader(strings.NewReader(sh.expect(line+" -o csv", 0))).ReadAll()
	if err != nil || len(rows) != 3 || rows[0][2] != "project" || rows[1][2] != `'=SUM(A1),"x";'@y` || rows[2][5] != "without the label" || rows[2][6] == "" {
		t.Errorf("got %q, %v", rows, err)
	}
	for line, text := range map[string]string{
		"usage --from 01/03/2027": "2027-03-01", "usage --from 1970-01-02T00:00+05:30": "whole hour", "usage --from 9999-01": "still to come",
		"usage --from 1970-01 --to 1970-01": "not after", "jobs -o csv": "neither text nor json",
	} {
		sh.expect(line, exitBadInput, text)
	}
}
