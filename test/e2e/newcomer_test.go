//go:build nvml

package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func TestANodeThatDoesNotFitBesideAFailedAcceleratorIsRefused(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 600, 700) })
	s.Cards[0].Lost.Store(1)
	defer s.Cards[0].Lost.Store(0)
	s.shows("nodes", "accelerator 0 out of service")
	s.try("cap set 8900W") // two floors of 4,424 W, and 52 W more

	seeds, _, _ := strings.Cut(s.config, "\n")
	s.write("n2.yaml", fmt.Sprintf("%s\nca_file: splay/ca.pem\ntoken_file: enrol.token\nname: n2\ndata_dir: n2\nmode: adopt\nhook: '@%s-n2'\nsimulate: true\n"+
		"hardware: {base_w: 2500, floor_w: 229, overshoot: 0.05}", seeds, s.hookPrefix()))
	second := s.start("agent --config n2.yaml")
	s.eventually("it is refused", func() bool { return strings.Contains(second.output(), "failed accelerators hold") })
	if _ = second.end(0); strings.Contains(s.run("nodes"), "n2") {
		t.Error("the node is still listed")
	}
}
