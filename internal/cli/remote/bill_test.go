package remote

import (
	"strings"
	"testing"

	pb "splay/api/splayv1"
)

func TestOnlyEnergyBesideBallastIsShownAsAnEstimate(t *testing.T) {
	for _, estimated := range []float64{0, 1.8e6} {
		row := &pb.Usage{User: "ada", EnergyJ: 3.6e6, EstimatedEnergyJ: estimated}
		report := &pb.GetUsageResponse{Rows: []*pb.Usage{row}, Total: row}
		var table, csv strings.Builder
		writeUsage(&table, []string{"user"}, report)
		writeUsageCSV(&csv, []string{"user"}, report)
		for text, mark := range map[string]string{
			shortBill(&pb.Job{EnergyJ: 3.6e6, EstimatedEnergyJ: estimated}): "~1.00 kWh", table.String(): "~ Partly an estimate", csv.String(): ",0.500000\n",
		} {
			if strings.Contains(text, mark) != (estimated > 0) {
				t.Errorf("with %.0f J estimated: %s", estimated, text)
			}
		}
	}
}
