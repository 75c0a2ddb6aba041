package controllerd

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
)

const (
	defaultCredentials     = "/etc/splay"
	defaultAllocatorListen = ":7620"
)

// Config is a controller's configuration file. docs/reference/configuration.md describes it.
type Config struct {
	ID site.ControllerID `yaml:"id"`
	// Peers are the controllers' addresses, this one's included. They say whom to
	// found a cluster with and where to look for one; after that the membership
	// on disk counts.
	Peers       map[site.ControllerID]string `yaml:"peers"`
	Listen      string                       `yaml:"listen"`
	DataDir     string                       `yaml:"data_dir"`
	Credentials string                       `yaml:"credentials"`
	// HistoryDir has the history of the draw, if that is not to be in DataDir.
	HistoryDir string `yaml:"history_dir,omitempty"`
	// FenceCommand, if set, powers off a node that has tasks and has been silent for FenceAfterS.
	FenceCommand []string `yaml:"fence_command"`
	FenceAfterS  int32    `yaml:"fence_after_s"`
	// StuckAfterS is how long a job waits for a silent node before it gives up its other nodes. 0 is for ever, and nil the default.
	StuckAfterS *int32 `yaml:"stuck_after_s,omitempty"`
	// StandFromNodes is how many nodes a sealed site must have for them to stand. 0 is the default.
	StandFromNodes int `yaml:"stand_from_nodes,omitempty"`

	// Dir is the directory of the file, in which FenceCommand runs.
	Dir string `yaml:"-"`
}

// Complete fills in the defaults, and reports the first field that is wrong.
func (c *Config) Complete() error {
	c.DataDir, c.Credentials = cmp.Or(c.DataDir, "/var/lib/splay/controller"), cmp.Or(c.Credentials, defaultCredentials)
	if c.ID == 0 {
		return errors.New("id: required, and at least 1")
	}
	if c.Peers[c.ID] == "" {
		return fmt.Errorf("peers: must give this controller's own address, as %d: HOST:PORT", c.ID)
	}
	if err := c.checkPeers("peers"); err != nil {
		return err
	}
	_, port, _ := splitAddress(c.Peers[c.ID])
	c.Listen = cmp.Or(c.Listen, ":"+strconv.Itoa(port))
	if _, _, err := splitAddress(c.Listen); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	if after := c.StuckAfterS; after != nil && *after != 0 && *after < leastStuckAfterS {
		return fmt.Errorf("stuck_after_s: %d is under %d; 0 has a job wait for ever", *after, leastStuckAfterS)
	}
	if c.StandFromNodes < 0 {
		return fmt.Errorf("stand_from_nodes: %d is negative", c.StandFromNodes)
	}
	return c.completeFencing()
}

// leastStuckAfterS outlasts an election and an agent's restart.
const leastStuckAfterS = 10

// stuckAfter returns [controller.Config.StuckAfter].
func (c *Config) stuckAfter() time.Duration {
	if c.StuckAfterS == nil {
		return controller.DefaultStuckAfter
	}
	return time.Duration(*c.StuckAfterS) * time.Second
}

func (c *Config) completeFencing() error {
	if len(c.FenceCommand) == 0 {
		if c.FenceAfterS != 0 {
			return errors.New("fence_after_s: needs a fence_command")
		}
		return nil
	}
	if c.FenceAfterS = cmp.Or(c.FenceAfterS, defaultFenceAfterS); c.FenceAfterS < leastFenceAfterS {
		return fmt.Errorf("fence_after_s: %d is under %d", c.FenceAfterS, leastFenceAfterS)
	}
	program := c.FenceCommand[0]
	if strings.Contains(program, "/") && !filepath.IsAbs(program) {
		program = cmp.Or(c.Dir, ".") + "/" + program // filepath.Join could leave a bare name
	}
	if _, err := exec.LookPath(program); errors.Is(err, exec.ErrNotFound) {
		return fmt.Errorf("fence_command: there is no %q in PATH; for a program beside this file, write ./%[1]s", program)
	} else if err != nil {
		return fmt.Errorf("fence_command: %w", err)
	}
	return nil
}

func (c *Config) checkPeers(field string) error {
	seen := map[string]site.ControllerID{}
	for _, member := range c.members() {
		host, _, err := splitAddress(member.Address)
		switch other := seen[member.Address]; {
		case member.ID == 0:
			return fmt.Errorf("%s: ids count from 1", field)
		case err != nil:
			return fmt.Errorf("%s.%d: %w", field, member.ID, err)
		case host == "" || net.ParseIP(host).IsUnspecified():
			return fmt.Errorf("%s.%d: %q names no host that others could reach", field, member.ID, member.Address)
		case other != 0:
			return fmt.Errorf("%s.%d: %s is controller %d's address too", field, member.ID, member.Address, other)
		}
		seen[member.Address] = member.ID
	}
	return nil
}

// AllocatorConfig is an allocator's configuration file. docs/reference/configuration.md describes it.
type AllocatorConfig struct {
	ID site.ControllerID `yaml:"id"`
	// Controllers say where to look for the cluster; after that its own word counts.
	Controllers map[site.ControllerID]string `yaml:"controllers"`
	Listen      string                       `yaml:"listen"`
	Credentials string                       `yaml:"credentials"`
}

// Complete fills in the defaults, and reports the first field that is wrong.
func (c *AllocatorConfig) Complete() error {
	c.Listen, c.Credentials = cmp.Or(c.Listen, defaultAllocatorListen), cmp.Or(c.Credentials, defaultCredentials)
	switch {
	case c.ID == 0:
		return errors.New("id: required, and at least 1")
	case c.Controllers[c.ID] != "":
		return fmt.Errorf("id: %d is a controller's; an allocator needs one of its own, such as 101", c.ID)
	case len(c.Controllers) == 0:
		return errors.New("controllers: must give at least one, as ID: HOST:PORT")
	}
	if _, _, err := splitAddress(c.Listen); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	return c.config().checkPeers("controllers")
}

func (c *AllocatorConfig) config() *Config {
	return &Config{ID: c.ID, Peers: c.Controllers, Listen: c.Listen, Credentials: c.Credentials}
}

// Key reads the cluster's key.
func (c *Config) Key() (*auth.Cluster, error) {
	cluster, err := auth.Load(c.Credentials)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCredentials, err)
	}
	return cluster, nil
}

func (c *Config) members() []consensus.Member {
	var members []consensus.Member
	for _, id := range slices.Sorted(maps.Keys(c.Peers)) {
		members = append(members, consensus.Member{ID: id, Address: c.Peers[id]})
	}
	return members
}

func splitAddress(address string) (host string, port int, err error) {
	host, text, err := net.SplitHostPort(address)
	if err != nil {
		return "", 0, fmt.Errorf("%q is not HOST:PORT", address)
	}
	if port, err = strconv.Atoi(text); err != nil || port < 1 || port > 65534 {
		return "", 0, fmt.Errorf("the port of %q must be from 1 to 65534", address)
	}
	return host, port, nil
}

// pingAddress returns where the controller at a checked address takes pings: on the next port.
func pingAddress(address string) string {
	host, port, _ := splitAddress(address)
	return net.JoinHostPort(host, strconv.Itoa(port+1))
}
