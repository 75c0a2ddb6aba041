package agentd

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/powermeter"
	"splay/internal/power/guard"
)

// ErrConfig marks a configuration that cannot work, found out only after starting.
var ErrConfig = errors.New("configuration")

// DefaultDataDir is an agent's unless its configuration names another.
const DefaultDataDir = "/var/lib/splay/agent"

// Config is an agent's configuration file. docs/reference/configuration.md describes it.
type Config struct {
	Controllers []string `yaml:"controllers"`
	// CAFile and TokenFile are read only until the node is enrolled.
	CAFile    string `yaml:"ca_file"`
	TokenFile string `yaml:"token_file"`

	Name      string        `yaml:"name"`
	Feeder    site.FeederID `yaml:"feeder"`
	DataDir   string        `yaml:"data_dir"`
	Listen    string        `yaml:"listen"`
	Advertise string        `yaml:"advertise"`

	// Mode is one of site.Modes, and Notes the directory in which another scheduler describes its jobs.
	Mode  string `yaml:"mode"`
	Notes string `yaml:"notes"`
	mode  site.Mode

	JobUser  string `yaml:"job_user"`
	SameUser bool   `yaml:"same_user"`
	Hook     string `yaml:"hook"`
	Homes    string `yaml:"homes"`
	// RunWithout names the parts of containment that the operator lets the node lack.
	RunWithout []string `yaml:"run_without"`

	Prolog         []string `yaml:"prolog"`
	Epilog         []string `yaml:"epilog"`
	ScriptTimeoutS *int     `yaml:"script_timeout_s"`

	Images Images `yaml:"images"`

	Simulate bool   `yaml:"simulate"`
	GrantLog string `yaml:"grant_log"`
	// AllocationLog is like GrantLog, and each of its lines also has the node's pledge and allocation.
	AllocationLog string   `yaml:"allocation_log"`
	DrawLog       string   `yaml:"draw_log"`
	Hardware      Hardware `yaml:"hardware"`
	// NodeMeter is zero unless the node has a meter of its whole draw.
	NodeMeter powermeter.Config `yaml:"node_meter"`
}

// Hardware is the operator's word on the node. What is nil is as the accelerators say.
type Hardware struct {
	Model           string      `yaml:"model"`
	BaseW           *site.Watts `yaml:"base_w"`
	NodeIdleW       *site.Watts `yaml:"node_idle_w"`
	GPUs            *int        `yaml:"gpus"`
	CPUs            *int64      `yaml:"cpus"`
	MemoryGiB       *int64      `yaml:"memory_gib"`
	PeakW           *site.Watts `yaml:"peak_w"`
	FloorW          *site.Watts `yaml:"floor_w"`
	IdleW           *site.Watts `yaml:"idle_w"`
	Overshoot       *float64    `yaml:"overshoot"`
	ActuationMS     *int        `yaml:"actuation_ms"`
	SensorLagMS     *int        `yaml:"sensor_lag_ms"`
	SensorAverageMS *int        `yaml:"sensor_average_ms"`
	SensorNoise     *float64    `yaml:"sensor_noise"`
	SensorError     *float64    `yaml:"sensor_error"`
	Ballast         *bool       `yaml:"ballast"`
	ParallelWrites  bool        `yaml:"parallel_writes"`
}

// Complete fills in the defaults, and reports the first field that is wrong.
func (c *Config) Complete() error {
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	c.Name, c.Listen = cmp.Or(c.Name, hostname), cmp.Or(c.Listen, ":7610")
	c.CAFile, c.TokenFile = cmp.Or(c.CAFile, "/etc/splay/ca.pem"), cmp.Or(c.TokenFile, "/etc/splay/enrol.token")
	if c.Hook = cmp.Or(c.Hook, "/run/splay/hook.sock"); c.Hook[0] != '@' {
		if c.Hook, err = filepath.Abs(c.Hook); err != nil {
			return err
		}
	}
	if c.DataDir, err = filepath.Abs(cmp.Or(c.DataDir, DefaultDataDir)); err != nil {
		return err
	}
	// Jobs cannot enter the data directory, so their homes lie beside it.
	if c.Homes, err = filepath.Abs(cmp.Or(c.Homes, c.DataDir+"-homes")); err != nil {
		return err
	}
	// The notes are not under /run/splay, which containers mount for the hook.
	c.Notes = cmp.Or(c.Notes, "/run/splay-jobs")
	if c.mode, err = c.ParseMode(); err != nil {
		return err
	}
	if len(c.Controllers) == 0 {
		return errors.New("controllers: required, as a list of HOST:PORT")
	}
	for i, address := range c.Controllers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("controllers[%d]: %q is not HOST:PORT", i, address)
		}
	}
	host, port, err := net.SplitHostPort(c.Listen)
	if err != nil {
		return fmt.Errorf("listen: %q is not HOST:PORT", c.Listen)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = hostname
	}
	c.Advertise = cmp.Or(c.Advertise, net.JoinHostPort(host, port))
	if _, _, err := net.SplitHostPort(c.Advertise); err != nil {
		return fmt.Errorf("advertise: %q is not HOST:PORT", c.Advertise)
	}
	if c.AllocationLog != "" && !c.Simulate {
		return errors.New("allocation_log: only with simulate, since a slow disk would delay the lease")
	}
	if c.GrantLog != "" && !c.Simulate {
		return errors.New("grant_log: only with simulate, since a slow disk would delay the lease")
	}
	if c.DrawLog != "" && !c.Simulate {
		return errors.New("draw_log: only with simulate, since only simulated accelerators have a true meter")
	}
	if err := c.NodeMeter.Check(); err != nil {
		return fmt.Errorf("node_meter.%w", err)
	}
	if c.Hardware.BaseW == nil && !c.Simulate {
		return errors.New("hardware.base_w: required: the most that the node draws beside its accelerators, which the cap must cover too")
	}
	return errors.Join(c.completeScripts(), c.completeImages(), c.checkRunWithout(), c.Hardware.check())
}

// mostSensorMS bounds a sensor's lag and the time over which it averages.
const mostSensorMS = 60_000

// check reports the first of the settings that is out of range, among those that an enrolled node may change.
func (h *Hardware) check() error {
	within := func(ms *int, most int) bool { return ms == nil || *ms >= 0 && *ms <= most }
	switch most := int(guard.MaxActuation.Milliseconds()); {
	case !within(h.ActuationMS, most):
		return fmt.Errorf("hardware.actuation_ms: must be from 0 to %d, not %d: a node must reach its floor inside a lease of 500 ms, "+
			"so a slower one could never leave it", most, *h.ActuationMS)
	case !within(h.SensorLagMS, mostSensorMS):
		return fmt.Errorf("hardware.sensor_lag_ms: must be from 0 to %d, not %d", mostSensorMS, *h.SensorLagMS)
	case !within(h.SensorAverageMS, mostSensorMS):
		return fmt.Errorf("hardware.sensor_average_ms: must be from 0 to %d, not %d", mostSensorMS, *h.SensorAverageMS)
	case h.SensorNoise != nil && !(*h.SensorNoise >= 0 && *h.SensorNoise <= 1):
		return fmt.Errorf("hardware.sensor_noise: must be a part from 0 to 1, such as 0.02, not %v", *h.SensorNoise)
	case h.SensorError != nil && !(*h.SensorError >= 0 && *h.SensorError < 1):
		return fmt.Errorf("hardware.sensor_error: must be a part from 0 to under 1, such as 0.05, not %v", *h.SensorError)
	case h.NodeIdleW != nil && *h.NodeIdleW <= 0:
		return fmt.Errorf("hardware.node_idle_w: must be over 0, not %v; leave it out to have an idle node keep its floor", *h.NodeIdleW)
	case h.IdleW != nil && *h.IdleW < 0:
		return fmt.Errorf("hardware.idle_w: must not be negative, as %v is", *h.IdleW)
	}
	return nil
}

// ParseMode returns the mode that the configuration names.
func (c *Config) ParseMode() (site.Mode, error) {
	mode := slices.Index(site.Modes[:], cmp.Or(c.Mode, site.Schedule.String()))
	if mode < 0 {
		return 0, fmt.Errorf("mode: %.32q is none of %s", c.Mode, strings.Join(site.Modes[:], ", "))
	}
	return site.Mode(mode), nil
}

// HardwareOver returns the node's hardware as its mode uses it: what was found, and the operator's word over that.
func (c *Config) HardwareOver(found site.Hardware) site.Hardware {
	return inMode(c.mode, c.Hardware.over(found))
}

// over returns found with the operator's word in place of its own.
func (h *Hardware) over(found site.Hardware) site.Hardware {
	millis := func(ms *int, otherwise time.Duration) time.Duration {
		if ms == nil {
			return otherwise
		}
		return time.Duration(*ms) * time.Millisecond
	}
	return site.Hardware{
		Accelerators: *cmp.Or(h.GPUs, &found.Accelerators), Base: *cmp.Or(h.BaseW, &found.Base),
		Peak: *cmp.Or(h.PeakW, &found.Peak), Floor: *cmp.Or(h.FloorW, &found.Floor), Idle: *cmp.Or(h.IdleW, &found.Idle),
		Overshoot: *cmp.Or(h.Overshoot, &found.Overshoot), Actuation: millis(h.ActuationMS, found.Actuation),
		SensorLag: millis(h.SensorLagMS, found.SensorLag), SensorAverage: millis(h.SensorAverageMS, found.SensorAverage),
		SensorNoise: *cmp.Or(h.SensorNoise, &found.SensorNoise), SensorError: *cmp.Or(h.SensorError, &found.SensorError),
		Ballast: *cmp.Or(h.Ballast, &found.Ballast), NodeIdle: *cmp.Or(h.NodeIdleW, &found.NodeIdle),
	}
}
