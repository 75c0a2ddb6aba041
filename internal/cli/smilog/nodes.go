package smilog

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// leastRun is more readings in a row than shuffled rows leave in order.
const leastRun = 50

// ownName returns a GPU's name without its host's.
func (r *reader) ownName(gpu *GPU) string {
	if r.layout.host < 0 {
		return gpu.Name
	}
	return strings.TrimPrefix(strings.TrimPrefix(gpu.Name, gpu.Node), ":")
}

// namesNoGPU reports whether all the rows of each node are under one name, which may stand for several GPUs.
func (r *reader) namesNoGPU() bool {
	nodes := map[string]bool{}
	for i := range r.log.GPUs {
		gpu := &r.log.GPUs[i]
		name := r.ownName(gpu)
		model := r.layout.vagueGPU && !startsNumber(name) && !isUUID(name)
		if nodes[gpu.Node] || name != "" && !model && !r.layout.guessed {
			return false
		}
		nodes[gpu.Node] = true
	}
	return true
}

// checkNodes refuses a log whose columns do not tell its nodes apart, though they seem to.
func (r *reader) checkNodes() error {
	l := r.layout
	heading := func(cell int) string {
		if r.header == nil {
			return strings.Split(r.options.Query, ",")[cell]
		}
		return r.header[cell]
	}
	if l.place >= 0 && 10*r.places.changes > r.readings {
		return fmt.Errorf("the rows of one GPU have several values of %.40q; name that column hostname if it tells nodes apart, or else remove it", heading(l.place))
	}
	if l.host < 0 {
		return nil
	}
	names, nodes := map[string]bool{}, map[string]bool{}
	for i := range r.log.GPUs {
		gpu := &r.log.GPUs[i]
		if names[r.ownName(gpu)], nodes[gpu.Node] = true, true; coversTimeTwice(gpu.Samples) {
			return fmt.Errorf("the times of %.40q go back and overlap, so its %.40q may stand for several nodes; give each node a file", gpu.Name, heading(l.host))
		}
	}
	if l.vagueHost && l.gpu != l.unique && len(nodes) > 1 && !isUUID(r.ownName(&r.log.GPUs[0])) && len(names) == len(r.log.GPUs) {
		return fmt.Errorf("no two values of %.40q share a GPU's index, so it may number the GPUs or NUMA nodes of one machine; "+
			"name that column hostname if it tells machines apart, or else remove it", heading(l.host))
	}
	return nil
}

// coversTimeTwice reports whether readings go back, and then give other readings for most of the time that they had covered.
// A hole that later rows fill, as when rotated files are joined out of order, was not covered.
func coversTimeTwice(samples []Sample) bool {
	var before []Sample
	for from, i := 0, 1; i <= len(samples); i++ {
		if i < len(samples) && samples[i].At >= samples[i-1].At-leastOverlap {
			continue
		}
		run, others := samples[from:i], 0
		hole := (run[len(run)-1].At - run[0].At) / time.Duration(len(run)) * leastRun / 2
		for _, s := range run {
			if at, _ := slices.BinarySearchFunc(before, s, byTime); at > 0 && at < len(before) && before[at] != s && before[at].At-before[at-1].At < hole {
				others++
			}
		}
		if len(before) >= leastRun && others >= leastRun && 2*others > min(len(before), len(run)) {
			return true
		}
		before, from = run, i
	}
	return false
}
