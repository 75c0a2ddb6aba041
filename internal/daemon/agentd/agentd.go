package agentd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"runtime"
	"slices"
	"strings"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/runner"
	"splay/internal/daemon/translate"
	"splay/internal/power/lease"
)

// Run is a node's agent. It enrols the node if need be, and serves until ctx
// ends. Then it leaves its jobs running for the next agent, on the node's allocation.
func Run(ctx context.Context, config *Config, supply Supplier) error {
	runtime.GOMAXPROCS(guardd.Processors(config.Simulate))
	ctx, stop := untilRestart(ctx)
	defer stop(nil)
	r, err := openRecord(config.DataDir)
	if err != nil {
		return err
	}
	if config.mode != site.Shadow {
		lock, err := govern(config.DataDir)
		if err != nil {
			return err
		}
		defer func() { _ = lock.Close() }()
	}
	m := &machine{record: r, guard: guardd.Config{Dir: config.DataDir}, rosters: make(chan datagram.Roster, 1)}
	m.health.doubted = make(chan struct{}, 1)
	jobs := jobsConfig{
		runner:  config.runner(),
		address: config.Advertise, seeds: config.Controllers, notes: config.Notes,
	}
	jobs.runner.SystemdRun = runner.SystemdRun()
	if err := m.pollMeter(ctx, &config.NodeMeter); err != nil {
		return err
	}
	r.Model = config.Hardware.Model
	r.Resources, err = config.Hardware.resources()
	if err != nil {
		return err
	}
	if config.Simulate {
		var supplied *Supplied
		if supplied, err = supply(ctx, config); err == nil {
			m.use(supplied)
		}
	} else {
		err = m.openNVML(ctx, config, &jobs)
	}
	if err != nil {
		return err
	}
	m.health.inherit(deafCardsAt(r.countsPath()), m.guard.Hardware.Accelerators)
	switch config.mode {
	case site.Shadow:
		err = m.enterShadow()
	case site.Schedule:
		jobs.logs, err = net.Listen("tcp", config.Listen)
	case site.Adopt:
	}
	if err != nil {
		return err
	}
	// A new base waits until any other change is over.
	base := m.guard.Hardware.Base
	if r.enrolled() {
		m.guard.Hardware.Base = r.Hardware.Base
	}
	if !r.enrolled() && config.mode != site.Shadow {
		m.floorFormerLimits(config.DataDir)
	}
	accepted := func() error { return clearTasks(ctx, jobs.runner) }
	if err := r.enrol(ctx, config, m.guard.Hardware, m.health.outOfService(), accepted); err != nil {
		return err
	}
	if r.Mode != config.mode || r.Mode == site.Shadow && OwnLimits(config.DataDir).Taken() {
		if err := m.changeMode(ctx, config); err != nil {
			return err
		}
	}
	if r.Mode != site.Shadow {
		m.takeLimits(config.DataDir)
	}
	if r.Hardware.Peak != m.guard.Hardware.Peak {
		m.changePeak(ctx, config)
	}
	if m.guard.Hardware.Gap() < r.Hardware.Gap() || base < r.Hardware.Base { // the last agent may have lent more than this one knows of
		wait.For(ctx, lease.LongestPledge)
	}
	if base != r.Hardware.Base {
		if err := m.changeBase(ctx, config, base); err != nil {
			return err
		}
	}
	r.Hardware = m.guard.Hardware // the controllers hear of any other change when the node checks in
	slog.Info("agent is up", "node", r.Credential.Node, "name", r.Name, "feeder", r.Feeder, "mode", r.Mode,
		"gpus", r.Hardware.Accelerators, "floor", r.Hardware.NodeFloor())
	defer func() {
		if why := context.Cause(ctx); why != nil {
			slog.Info("agent has stopped", "why", why)
		}
	}()
	if r.Mode != site.Schedule {
		err = m.serveAdopted(ctx, config, jobs)
	} else {
		err = m.serveJobs(ctx, jobs)
	}
	if err == nil {
		m.giveLastWord(ctx, config.Controllers)
	}
	return err
}

// enrol enrols the node, or checks that it is still what it was enrolled as. Once the
// controllers have taken a new enrolment, and before it is stored, it calls accepted.
func (r *record) enrol(ctx context.Context, config *Config, hardware site.Hardware, outOfService []uint32, accepted func() error) error {
	if r.enrolled() {
		if !site.SameNode(r.Mode, r.Hardware, config.mode, hardware) || r.Feeder != config.Feeder || r.Name != config.Name {
			return fmt.Errorf("%w: the node was enrolled as %q on feeder %d with %+v, and its floor is reserved by that; "+
				"to change any of them, remove the node and delete %s", ErrConfig, r.Name, r.Feeder, r.Hardware, r.path)
		}
		return nil
	}
	api, err := config.enroller()
	if err != nil {
		return err
	}
	defer api.Close()
	if r.Secret == "" {
		r.Secret = rand.Text()
		if err := r.save(); err != nil {
			return err
		}
	}
	r.Name, r.Feeder, r.Hardware, r.Mode = config.Name, config.Feeder, hardware, config.mode
	request := r.enrolment(config.Advertise)
	request.OutOfService = outOfService
	request.Witness = r.Mode == site.Schedule // its check-in may come after the first job, and says so if the port is taken
	var enrolled *pb.EnrolResponse
	if err := persist(ctx, "enrol", func() (err error) { enrolled, err = api.Enrol(ctx, request); return err }); err != nil {
		if refusal, ok := errors.AsType[*client.Error](err); ok && strings.Contains(refusal.Message, translate.CrowdedOut) {
			return fmt.Errorf("%w: %s, and then start this agent again", ErrConfig, refusal.Message)
		}
		return err
	}
	if err := accepted(); err != nil {
		return err
	}
	r.Credential = translate.Credential(enrolled)
	return r.save()
}

// enroller returns a client with the CA and the token that the configuration names.
func (c *Config) enroller() (*client.Client, error) {
	settings, err := client.Profile{Controllers: c.Controllers, CAFile: c.CAFile, TokenFile: c.TokenFile}.Config()
	if err != nil {
		return nil, fmt.Errorf("%w: to enrol: %w", ErrConfig, err)
	}
	api, err := client.New(settings)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrConfig, err)
	}
	return api, nil
}

func (i *Identity) enrolment(address string) *pb.EnrolRequest {
	if i.Mode != site.Schedule {
		address = "" // the node has no output to serve
	}
	return &pb.EnrolRequest{
		Name: i.Name, Address: address, Feeder: uint32(i.Feeder), Hardware: translate.HardwareMessage(i.Hardware), Secret: i.Secret, Mode: pb.NodeMode(i.Mode),
		Model: i.Model, Resources: translate.ResourcesMessage(i.Resources),
	}
}

// persist repeats a call until it succeeds or is refused for good.
func persist(ctx context.Context, what string, call func() error) error {
	for {
		err := call()
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case !client.Temporary(err):
			return fmt.Errorf("%s: %w", what, err)
		}
		slog.Warn("cannot "+what+" yet", "error", err)
		time.Sleep(time.Second)
	}
}

// jobsConfig says how a node runs users' commands.
type jobsConfig struct {
	runner  runner.Config
	logs    net.Listener
	address string   // at which controllers reach logs
	seeds   []string // controllers to try besides those on record
	// endTasks ends the commands with the agent, instead of leaving them for the next.
	endTasks bool
	// notes is the directory in which another scheduler describes its jobs. It is empty for a node of a rig.
	notes string
	// uuids names real accelerators, and processes lists those that compute on one.
	uuids     []string
	processes func(accelerator int) ([]int, error)
}

// connect returns the enrolled node's client, which follows the controllers as they move.
func (m *machine) connect(seeds []string) (*client.Client, error) {
	addresses := func(roster datagram.Roster) []string {
		all := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(seeds), maps.Values(roster.Addresses)))))
		m.otherSeeds.Store(len(all) > len(roster.Addresses))
		m.addresses.Store(new(slices.Clone(all)))
		return all
	}
	credential := m.record.credential()
	api, err := client.New(client.Config{Controllers: addresses(m.record.Roster), CA: []byte(credential.CA), Token: credential.Token})
	m.moved = func(roster datagram.Roster) { api.SetControllers(addresses(roster)) }
	return api, err
}

// keepInTouch checks in, and then reports each change of the node, until ctx ends.
func (m *machine) keepInTouch(ctx context.Context, api *client.Client, identity Identity, address string) {
	r := &reporter{machine: m, api: api, enrolment: identity.enrolment(address), toldIn: identity.Roster.Edition.Founding}
	r.generation = identity.Credential.Generation()
	r.enrolment.Resumes = max(identity.LastStop, 1) // An old copy of the disk may not know of the last stop.
	m.checkIn(ctx, r)
	go m.seek(ctx, api)
	r.report(ctx)
}

// endTasksWithin is twice the usual grace period.
const endTasksWithin = 20 * time.Second

// serveJobs is serve for a node that runs users' commands.
func (m *machine) serveJobs(ctx context.Context, config jobsConfig) error {
	identity := m.record.Identity
	api, err := m.connect(config.seeds)
	if err != nil {
		return err
	}
	commands, err := m.openCommands(ctx, config.runner, api, config.logs)
	if err != nil {
		return err
	}
	defer commands.Close()
	m.since, m.strays = max(m.since, commands.Since()), commands.Strays
	m.tellBegun = commands.TellBegun
	m.setSiteTime = commands.SetSiteTime
	m.vacated, m.waiting, m.runs = commands.Vacated, commands.Waiting, commands.Runs
	edge := Edge(m.edge)
	if m.tasks = commands; m.work != nil {
		m.tasks, edge = m.work.WithCommands(ctx, commands, api, edge)
	} else { // The runner knows nothing of the tasks that a simulated plant plays.
		m.given = commands.Given
	}
	if late, ok := m.tasks.(Laggard); ok {
		m.strays = func() bool { return late.Behind() || commands.Strays() }
		m.waiting = func(job site.JobID, attempt uint32) bool {
			return late.Withholds(job) || commands.Waiting(job, attempt)
		}
		m.runs = func(job site.JobID, attempt uint32) bool { return late.Plays(job) || commands.Runs(job, attempt) }
	}
	if config.notes != "" {
		m.watchForeign(ctx, config)
	}
	go commands.serveHook(ctx, edge, m.turn)
	go m.keepInTouch(ctx, api, identity, config.address)

	err = m.serve(ctx)
	if config.endTasks {
		stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), endTasksWithin)
		defer cancel()
		err = errors.Join(err, commands.Stop(stopping))
	}
	return err
}

// checkIn asks where the controllers are, since all may have moved while the
// node was off, and tells them where its logs are and which cards are bad. Leases do not wait for it.
func (m *machine) checkIn(ctx context.Context, r *reporter) {
	defer r.api.Close()
	err := persist(ctx, "check in with the controllers", func() error {
		if err := m.findControllers(ctx, r.api); err != nil {
			return err
		}
		m.awaitDescent(ctx)
		return r.enrolAgain(ctx)
	})
	if err != nil && ctx.Err() == nil {
		if refusesCredential(err) {
			err = fmt.Errorf("%w; %s", err, renewAdvice)
		}
		slog.Error("the controllers refuse this node", "error", err)
	}
}
