// Package powermeter reads a meter of a node's whole draw: its BMC's by Redfish, or one that the kernel has in hwmon.
// It does not judge the readings, which package nodemeter does.
package powermeter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"splay/internal/base/device"
)

// Config is the section node_meter of an agent's configuration file.
type Config struct {
	// Redfish is the URL of a Sensor, EnvironmentMetrics or Power resource.
	Redfish      string `yaml:"redfish"`
	User         string `yaml:"user"`
	PasswordFile string `yaml:"password_file"`
	CAFile       string `yaml:"ca_file"`
	// Hwmon is a pattern for one file, which has microwatts.
	Hwmon string `yaml:"hwmon"`

	// These are as in [device.MeterSpec]. The rating rests on them, so none has a default.
	EveryMS *int     `yaml:"every_ms"`
	LagMS   *int     `yaml:"lag_ms"`
	Error   *float64 `yaml:"error"`
}

// The limits of a Config.
const (
	leastEveryMS, mostMS = 100, 60_000
	mostError            = 0.5
)

// Given reports whether the node has a meter.
func (c *Config) Given() bool { return *c != Config{} }

// Check reports the first field that is wrong.
func (c *Config) Check() error {
	switch {
	case !c.Given():
		return nil
	case (c.Redfish == "") == (c.Hwmon == ""):
		return errors.New("redfish: give either that or hwmon")
	case c.Hwmon != "" && c.User+c.PasswordFile+c.CAFile != "":
		return errors.New("hwmon: takes no user, password_file or ca_file")
	case c.EveryMS == nil || *c.EveryMS < leastEveryMS || *c.EveryMS > mostMS:
		return fmt.Errorf("every_ms: required, from %d to %d: the time of which a reading is the mean", leastEveryMS, mostMS)
	case c.LagMS == nil || *c.LagMS < 0 || *c.LagMS > mostMS:
		return fmt.Errorf("lag_ms: required, from 0 to %d: the longest from the end of that time until the meter shows the reading", mostMS)
	case c.Error == nil || !(*c.Error >= 0 && *c.Error <= mostError):
		return fmt.Errorf("error: required, from 0 to %v: the part by which the meter may be wrong, such as 0.03", mostError)
	case c.Hwmon != "":
		return checkPattern(c.Hwmon)
	}
	_, err := c.resource()
	return err
}

// Spec returns what a checked Config states of the meter.
func (c *Config) Spec() device.MeterSpec {
	return device.MeterSpec{Every: time.Duration(*c.EveryMS) * time.Millisecond, Lag: time.Duration(*c.LagMS) * time.Millisecond, Error: *c.Error}
}

// Reader asks a meter for its watts. It blocks, and is for one goroutine.
type Reader func(ctx context.Context) (float64, error)

// Open returns the Reader of a checked Config. It reads the files that this names, and does not call the meter yet.
func (c *Config) Open() (Reader, error) {
	if c.Hwmon != "" {
		return func(context.Context) (float64, error) { return readHwmon(c.Hwmon) }, nil
	}
	bmc, err := newRedfish(c)
	if err != nil {
		return nil, err
	}
	return bmc.read, nil
}
