package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	pb "splay/api/splayv1"
)

const firstAllocator = 101 // its id

func allocatorHost(index int) host { return host(50 + index) }

// startAllocators starts the run's allocators, each on a host of its own, and adds them to the cluster.
func (c *localCluster) startAllocators(ctx context.Context) error {
	var controllers []string
	for i, address := range c.cluster.Controllers {
		controllers = append(controllers, fmt.Sprintf("%d: %q", i+1, address))
	}
	for i := range c.allocatorCount {
		id, address := firstAllocator+i, c.address(allocatorHost(i), 7620)
		path := filepath.Join(c.dir, fmt.Sprint("allocator-", id))
		config := fmt.Sprintf("{id: %d, listen: %q, credentials: credentials, controllers: {%s}}", id, address, strings.Join(controllers, ", "))
		if err := os.WriteFile(path+".yaml", []byte(config), 0o600); err != nil {
			return err
		}
		p := &process{run: c.run, host: allocatorHost(i), log: path + ".log", args: []string{"allocator", "--config", path + ".yaml"}}
		c.allocators = append(c.allocators, p)
		if err := p.start(); err != nil {
			return err
		}
		if _, err := persist(ctx, c.operator[0].AddAllocator, &pb.AddAllocatorRequest{Id: uint32(id), Address: address}); err != nil {
			return err
		}
	}
	return nil
}

// allocatorBlows are dealt beside the others on a site that has allocators.
var allocatorBlows = []blow{
	{"kill an allocator", false, func(s *storm) {
		s.hinder(func() { defer s.kill(s.anyAllocator())(); s.wait(8) }, noNode)
	}},
	{"freeze an allocator", false, func(s *storm) {
		s.hinder(func() { defer s.freeze(s.anyAllocator())(); s.wait(8) }, noNode)
	}},
	{"cut an allocator from the controllers", false, func(s *storm) {
		s.hinder(func() { defer s.cut([]host{s.anyAllocator().host}, s.controllerHosts())(); s.wait(12) }, noNode)
	}},
	{"freeze all allocators", false, func(s *storm) {
		s.hinder(func() { defer s.freeze(s.cluster.allocators...)(); s.wait(12) }, indexes(s.nodes)...)
	}},
}

func (s *storm) anyAllocator() *process {
	return s.cluster.allocators[s.random.IntN(len(s.cluster.allocators))]
}

// serverHosts returns those of the controllers and the allocators.
func (r *run) serverHosts() []host {
	hosts := r.controllerHosts()
	for i := range r.allocatorCount {
		hosts = append(hosts, allocatorHost(i))
	}
	return hosts
}
