package controllerd

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"

	"splay/internal/auth"
	"splay/internal/consensus"
	"splay/internal/site"
)

// Config is a controller's configuration file. docs/configuration.md describes it.
type Config struct {
	ID site.ControllerID `yaml:"id"`
	// Peers are the controllers' addresses, this one's included. They say whom to
	// found a cluster with and where to look for one; after that the membership
	// on disk counts.
	Peers       map[site.ControllerID]string `yaml:"peers"`
	Listen      string                       `yaml:"listen"`
	DataDir     string                       `yaml:"data_dir"`
	Credentials string                       `yaml:"credentials"`
}

// Complete fills in the defaults, and reports the first field that is wrong.
func (c *Config) Complete() error {
	c.DataDir, c.Credentials = cmp.Or(c.DataDir, "/var/lib/splay/controller"), cmp.Or(c.Credentials, "/etc/splay")
	if c.ID == 0 {
		return errors.New("id: required, and at least 1")
	}
	if c.Peers[c.ID] == "" {
		return fmt.Errorf("peers: must give this controller's own address, as %d: HOST:PORT", c.ID)
	}
	seen := map[string]site.ControllerID{}
	for _, member := range c.members() {
		host, _, err := splitAddress(member.Address)
		switch other := seen[member.Address]; {
		case member.ID == 0:
			return errors.New("peers: ids count from 1")
		case err != nil:
			return fmt.Errorf("peers.%d: %w", member.ID, err)
		case host == "" || net.ParseIP(host).IsUnspecified():
			return fmt.Errorf("peers.%d: %q names no host that others could reach", member.ID, member.Address)
		case other != 0:
			return fmt.Errorf("peers.%d: %s is controller %d's address too", member.ID, member.Address, other)
		}
		seen[member.Address] = member.ID
	}
	_, port, _ := splitAddress(c.Peers[c.ID])
	c.Listen = cmp.Or(c.Listen, ":"+strconv.Itoa(port))
	if _, _, err := splitAddress(c.Listen); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	return nil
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
