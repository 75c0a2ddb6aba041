package agentd

import (
	"context"
	"path/filepath"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/daemon/adopt"
	"splay/internal/daemon/hook"
	"splay/internal/power/wire"
)

// serveAdopted is serve for a node whose work something else starts.
func (m *machine) serveAdopted(ctx context.Context, config *Config, jobs jobsConfig) error {
	identity := m.record.Identity
	api, err := m.connect(jobs.seeds)
	if err != nil {
		return err
	}
	listener, err := hook.Listen(config.Hook)
	if err != nil {
		return err
	}
	adopter := m.useAdopter()
	notes, processes := m.sightings(jobs)
	go func() {
		cards := adopt.WatchCards(ctx, identity.Credential.Node, identity.Hardware.Accelerators, filepath.Join(config.DataDir, "processes.json"), processes)
		go (&adopt.Sweeper{Notes: *notes, Busy: cards.Busy, Squeue: adopt.Squeue}).Run(ctx)
		go (&adopt.Keeper{Adopter: adopter, Notes: *notes, File: filepath.Join(config.DataDir, "missed.json")}).Run(ctx)
		// The driver says which processes compute on a job's accelerators, so a job can speak only for itself.
		jobOf := func(pid int) (site.JobID, bool) { return adopter.JobOn(cards.HeldBy(pid)) }
		go (&hook.Server{JobOf: jobOf, Edge: m.edge, Turn: m.turn}).Serve(ctx, listener)
		adopter.Follow(ctx, func() ([]adopt.Work, error) {
			work, err := notes.Read()
			return cards.AddTo(work), err
		}, func(ctx context.Context, request *pb.AdoptRequest) (*pb.AdoptResponse, error) {
			defer api.Close() // a controller cannot keep a connection for every node
			return api.Adopt(ctx, request)
		})
	}()
	go m.keepInTouch(ctx, api, identity, config.Advertise)
	return m.serve(ctx)
}

// useAdopter gives the node's tasks to an adopter. Their time without an agent is not billed,
// since other work may have come and gone on their accelerators and left no trace.
func (m *machine) useAdopter() *adopt.Adopter {
	adopter := new(adopt.Adopter)
	if m.tasks, m.counters = adopter, nil; m.work != nil {
		m.tasks = m.work.WithAdopted(adopter)
	}
	return adopter
}

// sightings returns the two ways of seeing work that splay did not start. Simulated accelerators have no processes.
func (m *machine) sightings(jobs jobsConfig) (*adopt.Notes, func(accelerator int) ([]int, error)) {
	notes := &adopt.Notes{Dir: jobs.notes, Cards: make([]string, m.record.Hardware.Accelerators)}
	copy(notes.Cards, jobs.uuids)
	if m.work != nil {
		return notes, func(int) ([]int, error) { return nil, nil }
	}
	return notes, jobs.processes
}

// watchForeign has a node that adopts nothing notice such work all the same, so that the operator is told of it.
func (m *machine) watchForeign(ctx context.Context, jobs jobsConfig) {
	m.tasks = watched{m.tasks, &m.health.foreign}
	notes, processes := m.sightings(jobs)
	go m.health.foreign.Watch(ctx, notes, processes)
}

// watched tells foreign which accelerators the node's own tasks have.
type watched struct {
	Tasks
	foreign *adopt.Foreign
}

func (w watched) Run(tasks []wire.Task) {
	w.foreign.Assign(tasks)
	w.Tasks.Run(tasks)
}
