package cli

import "testing"

func TestAFlagThatWouldBeMisreadIsRefused(t *testing.T) {
	sh, _ := shellOnSite(t)
	for _, line := range []string{"curtail to 30kW --on=", "curtail to 30kW --until=", "submit --gpus 1 --begin= -- train", "jobs --token-file="} {
		sh.expect(line, exitBadInput, "need a value")
	}
	for _, line := range []string{"submit --gpus 1 --exclude node-0 --exclude node-1 -- train", "curtail to 30kW --feeder 0 --feeder 1"} {
		sh.expect(line, exitBadInput, "only once")
	}
	sh.expect("curtail to 30kW --in 1d --for 3d", 0)
	sh.expect("wiring report --sound= --down ups", exitFailed, "no limit") // an empty list loses no report
}

func TestAUserWhoWouldStayInAProjectIsNotCalledRemoved(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("projects set llm --add ada,bob", 0)
	sh.expect("projects set llm --remove ada,bobb", exitFailed, `does not list "bobb"`)
	sh.expect("projects set llm --everyone", 0)
	sh.expect("projects set llm --remove bob", exitFailed, "open to everyone")
	sh.expect("projects set llm --remove bob --everyone=false", 0)
}

func TestAListMayHaveSpacesAfterItsCommas(t *testing.T) {
	cmd, _, _ := rootCommand(nil).Find([]string{"projects", "set"})
	if err := cmd.ParseFlags([]string{"--remove", "ada, bob"}); err != nil || cmd.Flag("remove").Value.String() != "[ada,bob]" {
		t.Errorf("it is read as %v: %v", cmd.Flag("remove").Value, err)
	}
}
