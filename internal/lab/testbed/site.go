package testbed

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/daemon/agentd"
	"splay/internal/daemon/api"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/controllerd"
	"splay/internal/daemon/datagram"
	"splay/internal/lab/harness"
	"splay/internal/lab/liveplant"
	"splay/internal/lab/scenario"
)

// Config describes a site to stand up.
type Config struct {
	// LimitsLater founds the site without the limits that the caller is to set at [scenario.Scenario.LimitsFrom].
	LimitsLater bool

	Scenario *scenario.Scenario
	// Enlarge, unless it is nil, adds to the site as it is founded. No agent is started for the nodes that it adds.
	Enlarge func(*genesis.Site)
	// Dir takes the data and logs of the processes on this machine.
	Dir string
	// Credentials is the directory of the cluster's credentials, which are made if it has none.
	Credentials string

	// Machines are the addresses of the `splay plant` processes that share the
	// nodes. If there are none, all runs here. Controllers take turns on
	// ControllerMachines, and allocators on AllocatorMachines, or else on the same ones.
	Machines, ControllerMachines, AllocatorMachines []string
	Allocators                                      int
	// StandFrom is the controllers' stand_from_nodes.
	StandFrom int
	// AgentsPerProcess is 1 if zero. With more, guards have no process of their own, except on nodes whose agents an event strikes.
	AgentsPerProcess int
	// StartOver spreads the first starts of the agents over so long.
	StartOver time.Duration
	// Port is the first controller's; each takes two, and so do the allocators, from
	// AllocatorPorts above it. If it is zero, free ones are found.
	Port int

	// Resume starts the controllers on the disks that Dir has, and founds nothing.
	Resume bool
	// Demo is for a site that people use: their commands run, and neither the
	// scenario's network nor its clocks are imposed.
	Demo bool
	// Meter takes the plant's readings. It may be nil.
	Meter Meter
	// ListGrants gives it the rows of grants.csv too.
	ListGrants bool
}

// AllocatorPorts is how far above [Config.Port] the allocators' ports begin.
const AllocatorPorts = 2 * scenario.MaxControllers

// ErrRefused marks a scenario whose site cannot be founded.
var ErrRefused = errors.New("the site cannot be founded")

// Site is a running site.
type Site struct {
	// Jobs are the scenario's, and Running those of them that run at time 0, with ids from 1.
	Jobs    []scenario.Job
	Running []int
	// Exits tells of processes that ended by themselves, and Failed of a machine out of reach.
	Exits  chan ExitError
	Failed chan error

	config   Config
	store    string       // the address of the scenario's store, if it has one
	struck   map[int]bool // the nodes that share no process
	cluster  *auth.Cluster
	founding controllerd.Founding
	machines []*remote
	zero     mono.Time
	stop     context.CancelFunc
	watching sync.WaitGroup

	mu        sync.Mutex
	seats     map[site.ControllerID]seat
	standings map[site.ControllerID]controllerd.Standing
	leader    controllerd.Standing // the latest that any controller has heard of
	imposed   Conditions
	tidings   []Tidings                       // by machine
	restarted map[site.ControllerID]time.Time // and not yet ready
	rejoins   []time.Duration
	outages   []Outage
	arrivals  []arrival
	backlog   int // bytes of readings that are not metered yet
	quality   Quality

	metering sync.Mutex
	merger   *merger // nil if there is no meter
}

// seat is a controller's or an allocator's place.
type seat struct {
	machine *remote
	address string
}

// startWithin bounds the wait for the controllers to be ready.
const startWithin = time.Minute

// Start starts every process. Time 0 is when the controllers are ready, and it returns then.
func Start(ctx context.Context, config Config) (_ *Site, err error) {
	config.AgentsPerProcess = max(config.AgentsPerProcess, 1)
	s := &Site{
		config: config, Jobs: config.Scenario.Jobs(), Exits: make(chan ExitError, 64), Failed: make(chan error, 1),
		seats: map[site.ControllerID]seat{}, standings: map[site.ControllerID]controllerd.Standing{},
		imposed: Conditions{Network: config.Scenario.Network}, restarted: map[site.ControllerID]time.Time{}, struck: struckNodes(config.Scenario),
	}
	var watch context.Context
	watch, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	defer func() {
		if err != nil {
			err = errors.Join(err, s.Close())
		}
	}()
	if s.cluster, err = auth.LoadOrCreate(config.Credentials); err != nil {
		return nil, err
	}
	s.store, err = config.placeStore()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	first, err := s.genesis()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if err := s.setUp(ctx, first); err != nil {
		return nil, err
	}
	nodes := make([]int, config.Scenario.Site.Nodes)
	for i := range nodes {
		nodes[i] = i
	}
	if err := s.startAgents(nodes, true); err != nil {
		return nil, err
	}
	s.watching.Go(func() { s.merge(watch) })
	for i := range s.machines {
		s.watching.Go(func() { s.watch(watch, i) })
	}
	if err := s.startControllers(ctx); err != nil {
		return nil, err
	}
	return s, s.begin(watch)
}

func (s *Site) genesis() (*state.State, error) {
	sc := s.config.Scenario
	plan := genesis.Site{
		At: site.Time(time.Now().UnixNano()), Cap: site.Watts(sc.Site.CapW), FeederCap: site.Watts(sc.Site.FeederCapW),
		Surge: sc.Rating(), Swing: sc.SwingPolicy(), IdleFeeders: sc.Site.IdleFeeders,
		Demo: s.config.Demo, Private: s.config.Demo, Wiring: sc.Wiring(func(node int) string { return Name{Agent, node}.String() }),
		Unstarted: s.config.StartOver > 0,
	}
	if s.store != "" {
		plan.Wiring.Store, plan.Wiring.StoreLink = sc.Site.Store.Description(), liveplant.StoreLink(s.store)
	}
	if s.config.LimitsLater {
		plan.Swing = sc.FoundingSwingPolicy()
	}
	for node := range sc.Site.Nodes {
		plan.Nodes = append(plan.Nodes, state.NodeSpec{
			Name: Name{Agent, node}.String(), Feeder: sc.Feeder(node), Hardware: sc.HardwareOf(node), Proof: api.Proof(s.secret(node)),
		})
	}
	for _, job := range s.Jobs {
		if job.Running {
			plan.Jobs = append(plan.Jobs, job.Spec())
			s.Running = append(s.Running, job.Index)
		}
	}
	if s.config.Enlarge != nil {
		s.config.Enlarge(&plan)
	}
	return genesis.Build(plan)
}

// secret returns what a node would have enrolled with.
func (s *Site) secret(node int) string {
	key := s.cluster.NodeKey(scenario.NodeID(node), 0)
	return fmt.Sprintf("%x", sha256.Sum256(key[:]))
}

// setUp reaches the machines, and gives each its nodes and controllers.
func (s *Site) setUp(ctx context.Context, first *state.State) error {
	sc, addresses := s.config.Scenario, s.config.Machines
	if len(addresses) == 0 {
		addresses = []string{""}
	}
	text, err := sc.JSON()
	if err != nil {
		return err
	}
	for i, address := range slices.Concat(addresses, s.config.ControllerMachines, s.config.AllocatorMachines) {
		m, err := connect(ctx, address, s.config.Credentials)
		if err != nil {
			return err
		}
		s.machines = append(s.machines, m)
		if i < len(addresses) {
			m.first = i * sc.Site.Nodes / len(addresses)
			m.count = (i+1)*sc.Site.Nodes/len(addresses) - m.first
		}
		plan := Plan{Name: rand.Uint64(), Scenario: text, First: m.first, Count: m.count, Running: s.Running}
		plan.Metered, plan.ListGrants = s.config.Meter != nil, s.config.ListGrants
		if address == "" {
			plan.Dir, plan.StoreAddress = s.config.Dir, s.store
		}
		for node := m.first; node < m.first+m.count && !s.config.Resume; node++ {
			plan.Tasks = append(plan.Tasks, first.Node(scenario.NodeID(node)).Assignment.Tasks)
		}
		m.plan = plan
	}
	if err := s.each(func(m *remote) error { return m.call("Setup", m.plan, nil) }); err != nil {
		return err
	}
	if s.tidings = make([]Tidings, len(s.machines)); s.config.Meter != nil {
		s.merger = newMerger(s.config.Meter, s.machines)
	}
	for i := range sc.Site.Controllers {
		if _, err := s.Seat(site.ControllerID(i + 1)); err != nil {
			return err
		}
	}
	for i := range site.ControllerID(s.config.Allocators) {
		address, err := s.Seat(firstAllocator + i)
		if err != nil {
			return err
		}
		// With no date, the controllers would seem to wake after a long outage, and give out no watts until most nodes had called.
		listing := &state.Command{At: site.Time(time.Now().UnixNano()), SetAllocator: &state.Allocator{ID: firstAllocator + i, Address: address}}
		if result, _ := first.Apply(listing); result.Refusal != nil {
			return fmt.Errorf("%w: %w", ErrRefused, result.Refusal)
		}
	}
	s.founding = controllerd.NewFounding(first.Encode())
	return nil
}

// Seat finds a machine and ports for a new controller or allocator, and returns its address.
func (s *Site) Seat(id site.ControllerID) (string, error) {
	shared := max(len(s.config.Machines), 1)
	controllers := shared + len(s.config.ControllerMachines)
	machines, turn, port := s.machines[shared:controllers], int(id-1), s.config.Port
	if id >= firstAllocator {
		machines, turn, port = s.machines[controllers:], int(id-firstAllocator), port+AllocatorPorts
	}
	if len(machines) == 0 {
		machines = s.machines[:shared]
	}
	m, port := machines[turn%len(machines)], port+2*turn
	if s.config.Port == 0 {
		if err := m.call("Ports", None(true), &port); err != nil {
			return "", err
		}
	}
	place := seat{m, net.JoinHostPort(m.host, strconv.Itoa(port))}
	s.mu.Lock()
	s.seats[id] = place
	s.mu.Unlock()
	return place.address, nil
}

// Addresses returns where each seated controller is.
func (s *Site) Addresses() map[site.ControllerID]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	addresses := map[site.ControllerID]string{}
	for id, seat := range s.seats {
		if id < firstAllocator {
			addresses[id] = seat.address
		}
	}
	return addresses
}

func (s *Site) startControllers(ctx context.Context) error {
	var ids []site.ControllerID
	for id := range s.Addresses() {
		if ids = append(ids, id); !s.config.Resume {
			if err := s.Rollback(ControllerName(id)); err != nil {
				return err
			}
		}
	}
	for i := range site.ControllerID(s.config.Allocators) {
		ids = append(ids, firstAllocator+i)
	}
	for _, id := range ids {
		if err := s.Start(seatedName(id)); err != nil {
			return err
		}
	}
	if s.config.Resume {
		var err error
		if ids, err = s.dropRemoved(ctx, ids); err != nil {
			return err
		}
	}
	return s.AwaitReady(ctx, ids...)
}

// dropRemoved stops and unseats those of the controllers and allocators that an operator
// has removed, which would never be ready. It returns the rest.
func (s *Site) dropRemoved(ctx context.Context, ids []site.ControllerID) (members []site.ControllerID, err error) {
	cluster, err := s.Client(startWithin)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	// A strict read would wait for the agents, which have yet to start. Only a controller that has caught up lists the allocators.
	allocators, err := cluster.ListAllocators(ctx, &pb.ListAllocatorsRequest{})
	var controllers *pb.ListControllersResponse
	if err == nil {
		controllers, err = cluster.ListControllers(ctx, &pb.ListControllersRequest{})
	}
	if err != nil {
		select {
		case exit := <-s.Exits:
			return nil, exit
		default:
			return nil, fmt.Errorf("the controllers are not ready: %w", err)
		}
	}
	for _, id := range ids {
		if slices.ContainsFunc(controllers.GetControllers(), func(c *pb.Controller) bool { return c.GetId() == uint32(id) }) ||
			slices.ContainsFunc(allocators.GetAllocators(), func(a *pb.Allocator) bool { return a.GetId() == uint32(id) }) {
			members = append(members, id)
			continue
		}
		if err := s.Signal(syscall.SIGKILL, seatedName(id)); err != nil {
			return nil, err
		}
		s.Unseat(id)
	}
	return members, nil
}

// AwaitReady waits until the controllers have caught up since they last started.
func (s *Site) AwaitReady(ctx context.Context, ids ...site.ControllerID) error {
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	for len(ids) > 0 {
		s.mu.Lock()
		ready := s.standings[ids[0]].Ready
		s.mu.Unlock()
		if ready {
			ids = ids[1:]
			continue
		}
		select {
		case exit := <-s.Exits:
			return exit
		case err := <-s.Failed:
			return err
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w", seatedName(ids[0]), ctx.Err())
		case <-time.After(5 * time.Millisecond):
		}
	}
	return nil
}

// clockOf returns the skew of a process's clock, which stays across its restarts.
func (s *Site) clockOf(name Name) clock.Clock {
	if s.config.Demo {
		return clock.Clock{}
	}
	random := s.config.Scenario.Rand("clock of "+string(name.Role), name.N)
	return clock.Clock{
		Offset: 240*time.Hour + time.Duration(random.Int64N(int64(240*time.Hour))),
		PPM:    (2*random.Float64() - 1) * s.config.Scenario.Network.ClockDriftPPM,
	}
}

// startAgents starts the processes whose first nodes are among nodes.
func (s *Site) startAgents(nodes []int, hold bool) error {
	sc, roster := s.config.Scenario, datagram.Roster{Addresses: s.Addresses()}
	return s.each(func(m *remote) error {
		var starts []AgentStart
		vouching := harness.NewVouching(m.host, sc.Site.Nodes, s.Jobs)
		for _, first := range nodes {
			count := s.sharers(m, first)
			if count == 0 {
				continue
			}
			start := AgentStart{harness.Agents{First: first, Clock: s.clockOf(Name{Agent, first}), Commands: s.config.Demo, NodeMeter: sc.Site.NodeMeter}, hold}
			start.Vouching = vouching
			for node := first; node < first+count; node++ {
				credential, err := s.cluster.CertifiedNode(scenario.NodeID(node), 0, auth.CertifiedEra(0, api.Proof(s.secret(node))))
				if err != nil {
					return err
				}
				var delay time.Duration
				if hold {
					delay = s.startDelay(node)
				}
				start.Delays = append(start.Delays, delay)
				start.Nodes = append(start.Nodes, agentd.Identity{
					Name: Name{Agent, node}.String(), Feeder: sc.Feeder(node), Hardware: sc.HardwareOf(node),
					Secret: s.secret(node), Credential: credential, Roster: roster,
				})
			}
			starts = append(starts, start)
		}
		return m.call("StartAgents", starts, nil)
	})
}

// each does something on every machine at once, but for those that are lost.
func (s *Site) each(do func(*remote) error) error {
	errs := make([]error, len(s.machines))
	var all sync.WaitGroup
	for i, m := range s.machines {
		all.Go(func() {
			if err := do(m); !errors.Is(err, errLost) {
				errs[i] = err
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

// Now returns the time since time 0.
func (s *Site) Now() time.Duration { return clock.Now().Sub(s.zero) }

// Leader returns the latest leader, which may since have failed.
func (s *Site) Leader() site.ControllerID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leader.Leader
}

// Client returns an operator's client of the site.
func (s *Site) Client(timeout time.Duration) (*client.Client, error) {
	return client.New(s.Operator(timeout))
}

// Operator returns the configuration of such a client.
func (s *Site) Operator(timeout time.Duration) client.Config {
	config := client.Config{CA: s.cluster.CA(), Token: s.cluster.Sign(auth.NewClaims(auth.Operator, "operator")), Timeout: timeout}
	for _, address := range s.Addresses() {
		config.Controllers = append(config.Controllers, address)
	}
	return config
}

// Close stops every process. Those on this machine have gone when it returns.
func (s *Site) Close() error {
	s.stop()
	_ = s.each(s.copyLogs) // a machine that has failed is reported elsewhere
	err := s.each((*remote).close)
	s.watching.Wait()
	return err
}
