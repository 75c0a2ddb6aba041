// Package testbed stands up a whole site of real processes on simulated hardware, for
// `splay up` and the benchmarks. Each machine has one `splay plant` process, a
// [Machine], which runs that machine's part of the plant and starts and stops its
// agents and controllers. A [Site] directs them all.
package testbed

import (
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"os"
	"path/filepath"
	"sync"
	"time"

	"splay/internal/base/histogram"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/controllerd"
	"splay/internal/lab/liveplant"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

// Machine is the service of a plant's process. Its exported methods are remote procedures.
type Machine struct {
	ctx         context.Context
	credentials string

	plan  Plan
	jobs  []scenario.Job
	plant *liveplant.Plant // nil if the machine has no node
	bmc   string           // the address of its nodes' meters, if they have any
	tally *tally           // nil also if the site has no meter
	// Every child ends with its standard input, which is lifeline. Only this
	// process has the other end, so none outlasts it.
	lifeline, keepAlive *os.File

	gauge loadGauge // Exchange's own

	mu        sync.Mutex
	processes map[Name]*process
	// guardsKilled counts the kills that each guard has been sent.
	guardsKilled map[Name]int
	report       Report
	requestTimes histogram.Counts // of its controllers and allocators
}

// None is the argument or result of a procedure that has none.
type None = bool

// Plan is a machine's part of a site.
type Plan struct {
	// Name tells its temporary directory from those of other runs.
	Name         uint64
	Scenario     []byte
	First, Count int // its nodes
	// Dir takes the processes' data and logs. If it is empty the machine makes a temporary one.
	Dir string
	// Tasks are those running at time 0, by node from First. Their job i+1 is Running[i] of the scenario's.
	Tasks   [][]wire.Task
	Running []int
	// Metered asks for Readings, and ListGrants for the rows of grants.csv in them.
	Metered, ListGrants bool
	// StoreAddress is where to serve the scenario's store, if it has one.
	StoreAddress string

	temporary bool
}

// Report is what has happened on a machine since the last one.
type Report struct {
	Readings
	Load      Load         // since it was last asked for
	News      []plant.News // for the other machines' plants
	Standings map[site.ControllerID]controllerd.Standing
	Lock      int           // a controller asks for this many clusters
	StallFor  time.Duration // or for the jobs to stall this long
	Exits     []ExitError   // of processes that nobody ended
}

// ServeMachine is the whole of a plant's process: it serves its parent, and then
// stops every process that it started.
func ServeMachine(ctx context.Context, credentials string) error {
	conn, err := child.Parent()
	if err != nil {
		return err
	}
	m := &Machine{ctx: context.WithoutCancel(ctx), credentials: credentials, processes: map[Name]*process{}, guardsKilled: map[Name]int{}}
	if m.lifeline, m.keepAlive, err = os.Pipe(); err != nil {
		return err
	}
	server := rpc.NewServer()
	if err := server.Register(m); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	server.ServeConn(conn)
	err = m.stopAll()
	if m.plan.temporary {
		err = errors.Join(err, os.RemoveAll(m.plan.Dir))
	}
	return err
}

// Setup gives the machine its plan. It comes first.
func (m *Machine) Setup(plan Plan, _ *None) error {
	s, err := scenario.Parse(plan.Scenario)
	if err != nil {
		return err
	}
	if plan.temporary = plan.Dir == ""; plan.temporary {
		plan.Dir = filepath.Join(os.TempDir(), fmt.Sprintf("splay-plant-%x", plan.Name))
		if err := os.MkdirAll(plan.Dir, 0o700); err != nil {
			return err
		}
	}
	if m.plan, m.jobs = plan, s.Jobs(); plan.Count == 0 {
		return nil
	}
	if m.plant, err = liveplant.New(s, plan.First, plan.Count); err != nil {
		return err
	}
	if s.Site.NodeMeter != nil {
		m.bmc, err = m.plant.ServeMeters(m.ctx)
		if err != nil {
			return err
		}
	}
	if plan.StoreAddress != "" {
		if err := m.plant.ServeStore(m.ctx, plan.StoreAddress); err != nil {
			return fmt.Errorf("the store's port: %w", err)
		}
	}
	if plan.Metered {
		m.tally = newTally(s, plan.First, plan.Count, plan.ListGrants)
	}
	for i, index := range plan.Running {
		m.plant.Define(site.JobID(i+1), &m.jobs[index])
	}
	m.plant.Do(func(physics *plant.Plant) {
		for i, tasks := range plan.Tasks {
			physics.Node(plan.First + i).Run(tasks)
		}
	})
	return nil
}

// Clock reads the machine's clock.
func (m *Machine) Clock(_ None, now *mono.Time) error {
	*now = clock.Now()
	return nil
}

// Begin starts the plant from zero on this machine's clock, and lets the waiting agents go.
func (m *Machine) Begin(zero mono.Time, _ *None) error {
	if m.plant == nil {
		return nil
	}
	m.plant.Begin(m.ctx, min(zero, clock.Now()))
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.processes {
		p.release()
	}
	return nil
}

// Tidings is what a machine's plant must know of the rest of the site.
type Tidings struct {
	News []plant.News
	Jobs map[site.JobID]int // the scenario's job behind each newly acknowledged id
	// Clock is the latest measure of this machine's clock.
	Clock Correction
	// Gauge asks for the machine's Load.
	Gauge bool
}

// Exchange takes tidings, and returns what has happened since the last call.
func (m *Machine) Exchange(tidings Tidings, report *Report) error {
	m.mu.Lock()
	*report, m.report = m.report, Report{}
	m.mu.Unlock()
	if tidings.Gauge {
		report.Load = m.gauge.read()
	}
	if m.plant == nil {
		return nil
	}
	for id, index := range tidings.Jobs {
		m.plant.Define(id, &m.jobs[index])
	}
	m.plant.Do(func(physics *plant.Plant) {
		for _, news := range tidings.News {
			physics.Hear(news)
		}
	})
	readout := m.plant.Collect()
	if report.News = readout.News; m.tally != nil {
		report.Readings = m.tally.sum(&readout, tidings.Clock)
	}
	return nil
}

// Act is something done to the hardware. Nodes of other machines are skipped.
type Act struct {
	Do       scenario.Action // Lock, Stall, PowerOff, BadSensor, FreezeMeter, ResetLimits or a fault of one card
	Undo     bool
	Nodes    []int
	Group    string // "" stands for every job
	Clusters int
	Until    time.Duration // the end of a stall
}

// OnJobs returns the Act of a lock or a stall.
func OnJobs(e *scenario.Event) Act {
	return Act{Do: e.Do, Group: e.Group, Clusters: e.Clusters, Until: scenario.Seconds(e.AtS + e.ForS)}
}

// Act does something to the hardware.
func (m *Machine) Act(act Act, _ *None) error {
	if m.plant == nil {
		return nil
	}
	if act.Do == scenario.Lock {
		m.plant.Do(func(physics *plant.Plant) { physics.Lock(act.Group, act.Clusters) })
	}
	if act.Do == scenario.Stall {
		m.plant.Do(func(physics *plant.Plant) { physics.Stall(act.Group, act.Until) })
	}
	for _, node := range act.Nodes {
		if node < m.plan.First || node >= m.plan.First+m.plan.Count {
			continue
		}
		switch act.Do {
		case scenario.PowerOff:
			m.plant.SetPower(node, act.Undo)
		case scenario.BadSensor:
			m.plant.Do(func(physics *plant.Plant) { physics.Node(node).SetBadSensors(!act.Undo) })
		case scenario.FreezeMeter:
			m.plant.Do(func(physics *plant.Plant) { physics.Node(node).FreezeMeter(!act.Undo) })
		case scenario.ResetLimits:
			m.plant.Do(func(physics *plant.Plant) { physics.Node(node).ResetLimits() })
		case scenario.HangCard, scenario.LoseCard, scenario.DeafenCard:
			m.plant.Do(func(physics *plant.Plant) { physics.Node(node).SetCardFault(act.Do, !act.Undo) })
		default:
			return fmt.Errorf("%s is not done to hardware", act.Do)
		}
	}
	return nil
}

// Outcomes returns what had become, at the scenario's end, of the jobs that ran here.
func (m *Machine) Outcomes(_ None, outcomes *map[int]plant.Outcome) error {
	if m.plant != nil {
		*outcomes = m.plant.Outcomes()
	}
	return nil
}
