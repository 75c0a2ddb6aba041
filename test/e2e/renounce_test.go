package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANodeThatARestoreHasForgottenGivesUpItsAllocation(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("backup saved")
	s.write("later.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: later, data_dir: later,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true, allocation_log: grants}`, s.address, freePort(t), s.hookPrefix()))
	s.start("agent --config later.yaml")
	allocation := func() string { // the last number in the log
		text, _ := os.ReadFile(filepath.Join(s.dir, "grants"))
		numbers := strings.Fields("none " + string(text))
		return numbers[len(numbers)-1]
	}
	s.eventually("the node has an allocation", func() bool { return allocation() == "11200" })
	s.found("restore saved")
	s.eventually("it has none", func() bool { return allocation() == "0" })
}
