package cli

import (
	"strings"
	"testing"
)

func TestCurtailmentsAndTheMeterFromTheCommandLine(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("curtail to 48 kW --start +50m --ramp 1m --for 2h --reason peak --key a", 0, "curtailment 1: to 48 kW over 1m0s from", "until 20")
	sh.expect("curtail to 48kW --start +50m --ramp 1m --for 2h --reason peak --key a", 0, "curtailment 1", "already")
	sh.expect("curtail to 0 --start +55m", 0, "19.199 kW of the cut cannot be shed", "until it is ended")
	sh.expect("curtail to 48MW --start +55m", 0, "not under the site's cap of 64 kW")
	sh.expect("status", 0, "Curtailment 1: to 48 kW", "(peak)")
	sh.expect("curtail end 2", 0, "curtailment 2: over")
	sh.expect("curtail --all", 0, "1 scheduled 48 kW", "2 over 1 W", "by admin")
	sh.expect("curtail to 25%", exitBadInput, "not power")
	sh.expect("curtail to 45", exitBadInput, "as in 45MW")
	sh.expect("meter set --most 9", exitBadInput, "as in 9MW")
	sh.expect("curtail to 1kW --for 1h --end 17:00", exitBadInput, "contradict")
	sh.expect("curtail to 1kW --for 1m --ramp 1h", exitBadInput, "never reach")

	sh.expect("meter", 0, "no meter")
	sh.expect("meter set", exitBadInput, "most")
	sh.expect("meter set --most 4kW --least 5kW", exitBadInput, "least")
	sh.expect("meter set --most 4kW --patience 1h", 0, "4 kW")
	sh.stdin = "\ufeffN/A\r\n\r\n"
	sh.expect("meter report -", 0, `dropped: "N/A" is not power`)
	sh.stdin = strings.Repeat("40kW\r", 20_000)
	sh.expect("meter report -", exitBadInput, "a line is over 64 KiB")
	sh.stdin = "40kW\r\n41.5 kW"
	sh.expect("meter report -", 0)
	sh.expect("meter", 0, "Meter: 41.5 kW", "4 kW of the cap is kept", "60 kW for the nodes, of a standing 64 kW")
	sh.expect("meter off", 0, "no meter")
}
