package state

import (
	"fmt"
	"math"
	"strings"
)

// Resources are processors and memory: what a node has, or what a job requests on each of its nodes.
type Resources struct {
	MilliCPUs   int64 `cbor:"1,keyasint,omitempty" since:"3,optional"`
	MemoryBytes int64 `cbor:"2,keyasint,omitempty" since:"3,optional"`
}

// MaxResources is the most that a node may have, or a job request. A task for each of the processors still fits one message.
var MaxResources = Resources{MilliCPUs: 1024 * 1000, MemoryBytes: 1 << 50}

// Plus returns r with another added, or with sign -1 taken away.
func (r Resources) Plus(other Resources, sign int) Resources {
	return Resources{r.MilliCPUs + int64(sign)*other.MilliCPUs, r.MemoryBytes + int64(sign)*other.MemoryBytes}
}

// Covers reports whether r is enough for a request. It may be short of a thing that is not requested.
func (r Resources) Covers(request Resources) bool {
	return request.MilliCPUs <= max(r.MilliCPUs, 0) && request.MemoryBytes <= max(r.MemoryBytes, 0)
}

// Offered returns what a node that reports r may offer to jobs. One that reports nothing may have anything:
// it was enrolled by 064e19d, or is simulated and runs no commands.
func (r Resources) Offered() Resources {
	if r == (Resources{}) {
		return Resources{math.MaxInt64 / 2, math.MaxInt64 / 2}
	}
	return r
}

func (r Resources) String() string {
	var parts []string
	if r.MilliCPUs == 1000 {
		parts = append(parts, "1 processor")
	} else if r.MilliCPUs != 0 {
		parts = append(parts, fmt.Sprintf("%g processors", float64(r.MilliCPUs)/1000))
	}
	if r.MemoryBytes != 0 {
		parts = append(parts, fmt.Sprintf("%.7g GiB of memory", float64(r.MemoryBytes)/(1<<30)))
	}
	return strings.Join(parts, " and ")
}

// check refuses what no node has.
func (r Resources) check() *Refusal {
	if r != (Resources{}) && (r.MilliCPUs < MinMilliCPUs || r.MemoryBytes < MinMemoryBytes || !MaxResources.Covers(r)) {
		return refuse(Invalid, "cpus and memory: a node must have both, and at most %v", MaxResources)
	}
	return nil
}

// Request returns what is reserved for the job on each of its nodes.
func (s *Spec) Request() Resources {
	if !s.Reserves {
		return Resources{}
	}
	if s.Accelerators == 0 { // a whole processor, as in Slurm, which bounds the tasks of a node
		return Resources{max(s.MilliCPUs, 1000), s.MemoryBytes}
	}
	return Resources{s.MilliCPUs, s.MemoryBytes}
}

// Unrequested returns what a node offers beyond its tasks' requests. That is negative if it has come back with less than they need.
func (s *State) Unrequested(node *Node) Resources {
	left := node.Resources
	switch {
	case left != Resources{}:
	case s.version >= V4 && node.Address != "": // it runs commands, and has yet to say what it has since its upgrade
		return left
	default:
		return left.Offered()
	}
	for i := range node.Assignment.Tasks {
		left = left.Plus(s.Job(node.Assignment.Tasks[i].Job).Request(), -1)
	}
	return left
}

// RunsOn reports whether the job could run on an empty node that reports these resources.
// An agent that reports none cannot run a task with no accelerator either.
func (d Demand) RunsOn(has Resources) bool {
	return has.Offered().Covers(d.Request) && (d.Accelerators > 0 || has != Resources{})
}

// tooLittleOnNodes refuses a job that the site has the accelerators for, but not on nodes with its processors and memory.
func (s *State) tooLittleOnNodes(d Demand) *Refusal {
	var most Resources
	nodes := 0
	for _, kind := range s.kinds {
		if !d.Allows(kind.Model) {
			continue
		}
		most = Resources{max(most.MilliCPUs, kind.Resources.MilliCPUs), max(most.MemoryBytes, kind.Resources.MemoryBytes)}
		if d.RunsOn(kind.Resources) {
			nodes += kind.Nodes
		}
	}
	switch {
	case d.Model != "" && len(s.siteKinds(Demand{Model: d.Model})) == 0:
		return refuse(NeverFits, "the job needs a node of the model %q, and the site's nodes are %s", d.Model, describeKinds(s.kinds))
	case most == Resources{}:
		return refuse(NeverFits, "a job with no accelerator needs a node whose agent reports its processors and memory, and none has yet")
	case nodes == 0 && !most.Covers(d.Request):
		return refuse(NeverFits, "the job needs %v on each node, and no node has more than %v", d.Request, most)
	}
	return refuse(NeverFits, "the job needs %v on each node, and too few of the nodes that it could use have that much: %d", d.Request, nodes)
}
