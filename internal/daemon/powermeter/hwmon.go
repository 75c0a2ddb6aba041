package powermeter

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"splay/internal/base/bounded"
)

func checkPattern(pattern string) error {
	_, err := filepath.Match(pattern, "")
	if err != nil || !filepath.IsAbs(pattern) {
		return fmt.Errorf("hwmon: %.200q is not an absolute path or pattern, such as /sys/bus/acpi/devices/ACPI000D:00/power1_average", pattern)
	}
	return nil
}

// readHwmon reads the one file that a pattern matches. The kernel numbers its hwmon directories anew at each boot.
func readHwmon(pattern string) (float64, error) {
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) != 1 {
		return 0, fmt.Errorf("%s matches %d files, and must match one", pattern, len(paths))
	}
	text, err := bounded.ReadFile(paths[0], bounded.Small)
	if err != nil {
		return 0, err
	}
	microwatts, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s holds %.40q, which is no number of microwatts", paths[0], text)
	}
	return float64(microwatts) / 1e6, nil
}
