package testbed

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/agentd"
	"splay/internal/daemon/child"
	"splay/internal/daemon/controllerd"
	"splay/internal/daemon/guardd"
	"splay/internal/lab/harness"
	"splay/internal/lab/plant"
)

// Role is the kind of a process.
type Role string

// The roles.
const (
	Controller Role = "controller"
	Allocator  Role = "allocator"
	Agent      Role = "agent"
	Guard      Role = "guard"
)

// Name names a process: a controller or an allocator by its id, and an agent or a guard by the
// index in the site of its first node.
type Name struct {
	Role Role
	N    int
}

// ControllerName names a controller's process.
func ControllerName(id site.ControllerID) Name { return Name{Controller, int(id)} }

// firstAllocator is the id of a site's first allocator.
const firstAllocator = 101

// seatedName names the controller or allocator that has an id.
func seatedName(id site.ControllerID) Name {
	if id >= firstAllocator {
		return Name{Allocator, int(id)}
	}
	return ControllerName(id)
}

// ServerName names a controller or an allocator by its id in a scenario, where the allocators follow the controllers.
func (s *Site) ServerName(id site.ControllerID) Name {
	if beyond := int(id) - s.config.Scenario.Site.Controllers; beyond > 0 {
		return Name{Allocator, firstAllocator + beyond - 1}
	}
	return ControllerName(id)
}

// seated reports whether the process has an address, as controllers and allocators do.
func (n Name) seated() bool { return n.Role == Controller || n.Role == Allocator }

// String returns the name of the process's directory.
func (n Name) String() string {
	if n.seated() {
		return fmt.Sprintf("%s-%d", n.Role, n.N)
	}
	return fmt.Sprintf("node-%d", n.N+1)
}

// ExitError is the end of a process that nobody ended.
type ExitError struct {
	Name Name
	How  string
	Log  string // its last lines
}

func (e ExitError) Error() string {
	return fmt.Sprintf("%s ended by itself (%s); its log ends:\n%s", e.Name, e.How, e.Log)
}

// process is a child of a Machine, whose lock guards it.
type process struct {
	*child.Process
	link   *child.Link
	held   func() // gives it its configuration, until it has had it
	doomed bool   // it has been told to end
}

func (p *process) release() {
	if p.held != nil {
		p.held()
		p.held = nil
	}
}

// stopWithin is how long a process gets to stop before it is killed.
const stopWithin = 8 * time.Second

func (m *Machine) dir(name Name) string { return filepath.Join(m.plan.Dir, name.String()) }

func (m *Machine) start(name Name, backlog int) (*process, error) {
	logPath := m.dir(name) + ".log"
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	started, err := child.Start(child.Options{Args: []string{"plant", string(name.Role)}, Stdin: m.lifeline, Output: log, Group: true})
	if err != nil {
		return nil, err
	}
	p := &process{Process: started, link: child.NewLink(started.Conn, backlog)}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.processes[name] = p
	go func() {
		err := p.Err()
		m.mu.Lock()
		defer m.mu.Unlock()
		if !p.doomed {
			text, _ := os.ReadFile(logPath) // the exit is worth reporting without it
			m.report.Exits = append(m.report.Exits, ExitError{name, fmt.Sprint(cmp.Or(err, errors.New("exit status 0"))), string(text[max(0, len(text)-4000):])})
		}
	}()
	return p, nil
}

var (
	// stackDump is a line of what Go writes as a process crashes.
	stackDump = regexp.MustCompile(`(?m)^goroutine \d+ .*\]:$`)
	// An agent logs guardKilled for any guard that a signal ends, and guardEnded before it ends a frozen one itself.
	guardKilled = regexp.MustCompile(`the guard has gone.*signal: `)
	guardEnded  = regexp.MustCompile(`the guard does not answer; ending it`)
)

// Crashes returns those of the processes that agents start, such as guards. An agent replaces
// its guard and goes on, so the crash shows only in the log that they share.
func (m *Machine) Crashes(_ None, crashes *[]ExitError) error {
	for _, name := range m.names(Agent) {
		text, err := os.ReadFile(m.dir(name) + ".log")
		if err != nil {
			return err
		}
		m.mu.Lock()
		meant := m.guardsKilled[Name{Guard, name.N}] + len(guardEnded.FindAllIndex(text, -1))
		m.mu.Unlock()
		at := stackDump.FindIndex(text)
		if killed := guardKilled.FindAllIndex(text, -1); at == nil && len(killed) > meant {
			at = killed[meant]
		}
		if at != nil {
			*crashes = append(*crashes, ExitError{name, "its guard crashed", string(text[max(0, at[0]-1000):min(len(text), at[0]+3000)])})
		}
	}
	return nil
}

// Crashed returns an error for each guard that has crashed.
func (s *Site) Crashed() error {
	return s.each(func(m *remote) error {
		var crashes []ExitError
		err := m.call("Crashes", None(true), &crashes)
		for _, crash := range crashes {
			err = errors.Join(err, fmt.Errorf("%s: %s; its log has:\n%s", crash.Name, crash.How, crash.Log))
		}
		return err
	})
}

// AgentStart starts an agent process. The machine fills in Board, BMC and Since, and Dir if it is to have one.
type AgentStart struct {
	harness.Agents
	// Hold keeps it waiting until Begin.
	Hold bool
}

// StartAgents starts agent processes.
func (m *Machine) StartAgents(starts []AgentStart, _ *None) error {
	for _, start := range starts {
		if start.Commands && m.plan.temporary {
			return errors.New("a machine that is lent runs simulated jobs only")
		}
		name := Name{Agent, start.First}
		start.BMC = m.bmc
		if start.Board = m.plant.BoardPath(); len(start.Nodes) == 1 {
			start.Dir = m.dir(name)
		}
		m.plant.Do(func(physics *plant.Plant) {
			for i := range start.Nodes {
				start.Since = append(start.Since, physics.Node(start.First+i).Since())
			}
		})
		p, err := m.start(name, 64*len(start.Nodes))
		if err != nil {
			return err
		}
		m.mu.Lock()
		p.held = func() { // An agent takes its first message for its configuration, so the plant gets the link only after that.
			p.link.Send(&start.Agents)
			go m.plant.Serve(p.link, start.First, len(start.Nodes))
		}
		if !start.Hold {
			p.release()
		}
		m.mu.Unlock()
	}
	return nil
}

// StartController starts a controller or an allocator. The machine fills in its directories.
func (m *Machine) StartController(rig harness.Controller, _ *None) error {
	id := rig.Config.ID
	rig.Config.DataDir, rig.Config.Credentials = m.dir(seatedName(id)), m.credentials
	p, err := m.start(seatedName(id), 1024)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	p.link.Send(&rig)
	go child.Each(p.link, func(news *harness.News) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.report.Lock, m.report.StallFor = max(m.report.Lock, news.Lock), max(m.report.StallFor, news.Stall)
		if news.RequestTimes != nil {
			m.requestTimes.Merge(news.RequestTimes, 1)
		}
		if news.Standing != nil {
			if m.report.Standings == nil {
				m.report.Standings = map[site.ControllerID]controllerd.Standing{}
			}
			m.report.Standings[id] = *news.Standing
		}
	})
	return nil
}

// Impose gives each of the machine's controllers and allocators its conditions.
func (m *Machine) Impose(conditions map[site.ControllerID]harness.Conditions, _ *None) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, c := range conditions {
		if p := m.processes[seatedName(id)]; p != nil {
			p.link.Send(&c)
		}
	}
	return nil
}

// Reset replaces the disk of a process that is not running.
type Reset struct {
	Name Name
	// Founding, if set, is what a controller's disk then holds, with Config's peers.
	Founding *controllerd.Founding
	Config   controllerd.Config
}

// Reset empties a process's disk, and may found a cluster on it.
func (m *Machine) Reset(reset Reset, _ *None) error {
	if reset.Name.Role == Allocator {
		return nil // it has no disk
	}
	if reset.Name.Role != Controller {
		return agentd.Forget(m.dir(reset.Name))
	}
	reset.Config.DataDir = m.dir(reset.Name)
	if err := os.RemoveAll(reset.Config.DataDir); err != nil || reset.Founding == nil {
		return err
	}
	return controllerd.Found(&reset.Config, *reset.Founding)
}

// Signal is a signal for some processes. Those of other machines are skipped.
type Signal struct {
	Signal syscall.Signal
	Names  []Name
}

// Signal sends a signal. After SIGKILL or SIGTERM it waits for agents and controllers to exit.
func (m *Machine) Signal(signal Signal, _ *None) (err error) {
	var ending sync.WaitGroup
	defer ending.Wait()
	for _, name := range signal.Names {
		if name.Role == Guard {
			err = errors.Join(err, m.signalGuard(name, signal.Signal))
			continue
		}
		m.mu.Lock()
		p := m.processes[name]
		if p != nil && (signal.Signal == syscall.SIGKILL || signal.Signal == syscall.SIGTERM) {
			p.doomed = true
			ending.Go(func() {
				defer time.AfterFunc(stopWithin, p.Kill).Stop()
				<-p.Done()
			})
		}
		m.mu.Unlock()
		if p != nil {
			p.Signal(signal.Signal)
		}
	}
	return err
}

func (m *Machine) signalGuard(name Name, signal syscall.Signal) error {
	pid, err := m.pid(name)
	if pid == 0 {
		return err
	}
	if signal == syscall.SIGKILL {
		m.mu.Lock()
		m.guardsKilled[name]++
		m.mu.Unlock()
	}
	if err := syscall.Kill(pid, signal); !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return nil
}

// pid returns 0 for a process that is not running here.
func (m *Machine) pid(name Name) (int, error) {
	if name.Role == Guard {
		pid, err := guardd.PID(m.dir(name))
		if errors.Is(err, os.ErrNotExist) {
			return 0, nil
		}
		return pid, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.processes[name]; p != nil && !p.doomed {
		return p.PID(), nil
	}
	return 0, nil
}

// names returns the processes of a role that the machine has ever started.
func (m *Machine) names(role Role) (names []Name) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name := range m.processes {
		if name.Role == role || name.Role == Agent && role == Guard {
			names = append(names, Name{role, name.N})
		}
	}
	return names
}

// stopAll stops the agents, which may need the controllers to the last, and then the rest.
func (m *Machine) stopAll() error {
	agents, controllers := m.names(Agent), append(m.names(Controller), m.names(Allocator)...)
	return errors.Join(
		m.Signal(Signal{syscall.SIGCONT, agents}, nil), m.Signal(Signal{syscall.SIGTERM, agents}, nil),
		m.Signal(Signal{syscall.SIGKILL, m.names(Guard)}, nil),
		// All go at once, so there is nobody to hand the lead to.
		m.Signal(Signal{syscall.SIGKILL, controllers}, nil), m.keepAlive.Close(),
	)
}

// A process offers the blocks of ports in turn, from a random one. A port that it has offered
// may not be bound yet, and so would still look free.
var (
	firstPort     = 2 * rand.N(10000)
	blocksOffered atomic.Int32
)

// portBlock leaves room for the other ports of a small site, which follow its first.
const portBlock = 34

// Ports returns the first of a pair of free ports, for a controller. They lie
// below the kernel's own range, so that nothing takes one while its controller is down.
func (m *Machine) Ports(_ None, first *int) error {
	for range 100 {
		*first = 10000 + (firstPort+portBlock*int(blocksOffered.Add(1)))%20000
		if FreePorts(*first, 2) == nil {
			return nil
		}
	}
	return errors.New("no free ports between 10000 and 30000")
}

// FreePorts checks that count ports from first are free for both TCP and UDP.
func FreePorts(first, count int) error {
	for port := first; port < first+count; port++ {
		address := ":" + strconv.Itoa(port)
		stream, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		packets, err := net.ListenPacket("udp", address)
		if err == nil {
			err = packets.Close()
		}
		if err = errors.Join(err, stream.Close()); err != nil {
			return err
		}
	}
	return nil
}
