package plant

import "testing"

func TestAPlantThatHearsLateOfAnEndCountsOnlyForItsOwnAccelerators(t *testing.T) {
	prompt := Outcome{WorkS: 15, Stints: []Stint{{Attempt: 1, Accelerators: 12}, {Attempt: 2, WorkS: 10, Accelerators: 16}}}
	late := Outcome{WorkS: 11, Stints: []Stint{{Attempt: 1, Accelerators: 4}}}
	if got := TotalWork([]Outcome{prompt, late}); got != 15.25 {
		t.Errorf("the job has done %v s of work", got)
	}
}
