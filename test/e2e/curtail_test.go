package e2e

import (
	"strings"
)

// isUnderFloors checks that a cap is found to be under the floors, and then puts the standing one back.
func (sh shell) isUnderFloors(watts, standing string) {
	sh.Helper()
	if output, _ := sh.try("cap set " + watts); !strings.Contains(output, "under the floors, so it is not in force") {
		sh.Errorf("a cap of %s gave: %s", watts, output)
	}
	sh.run("cap set " + standing)
}
