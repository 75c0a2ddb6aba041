package agentd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"splay/internal/adopt"
	"splay/internal/api/pb"
	"splay/internal/client"
	"splay/internal/daemon/guardd"
	"splay/internal/hook"
	"splay/internal/liveplant"
	"splay/internal/nvml"
	"splay/internal/site"
	"splay/internal/wire"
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
	adopter := new(adopt.Adopter)
	notes := &adopt.Notes{Dir: config.Notes, Cards: make([]string, identity.Hardware.Accelerators)}
	copy(notes.Cards, jobs.uuids)
	processes := jobs.processes
	if m.tasks = adopter; jobs.simulated != nil {
		m.tasks, processes = played{adopter, jobs.simulated}, func(int) ([]int, error) { return nil, nil }
	}
	go func() {
		cards := adopt.WatchCards(ctx, identity.Credential.Node, identity.Hardware.Accelerators, processes)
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
	go m.keepInTouch(ctx, api, identity.enrolment(config.Advertise))
	return m.serve(ctx)
}

// played has simulated accelerators draw for each adopted job, in a rhythm of the plant's choosing.
type played struct {
	*adopt.Adopter
	plant *liveplant.Jobs
}

func (p played) Run(tasks []wire.Task) {
	p.Adopter.Run(tasks)
	alone, profiles := make([]wire.Task, len(tasks)), map[site.JobID]liveplant.Profile{}
	for i, task := range tasks {
		task.Rank, task.Nodes = 0, 1 // the plant has this node only
		alone[i], profiles[task.Job] = task, liveplant.Profile{}
	}
	p.plant.RunProfiled(alone, profiles)
}

// inMode returns hardware as a mode uses it. In the shadow a node may draw its peak at any time,
// so that is its floor: the cap stays true, and the agent has no limit to choose.
func inMode(mode site.Mode, hardware site.Hardware) site.Hardware {
	if mode == site.Shadow {
		hardware.Floor, hardware.Ballast = hardware.Peak, false
	}
	return hardware
}

// untouched stands in for the limits of a node in the shadow, and reaches no accelerator.
type untouched site.Watts

func (untouched) SetLimit(int, site.Watts) error  { return nil }
func (untouched) SetLeast(int, site.Watts) error  { return nil }
func (u untouched) Limit(int) (site.Watts, error) { return site.Watts(u), nil }
func (untouched) Blocks(int, bool) bool           { return false }

// enterShadow leaves the machine its sensors only. It needs no guard's process then, and
// ends any that an earlier agent left holding the floor.
func (m *machine) enterShadow() error {
	dir := m.guard.Dir
	m.devices, m.guard.Dir = realCards{m.devices, untouched(m.guard.Hardware.Peak)}, ""
	return guardd.End(dir)
}

// readyLimits does what a change of mode needs of real accelerators, before the controllers hear of it.
func (m *machine) readyLimits(mode site.Mode, node nvml.Node, hardware *site.Hardware) {
	switch {
	case mode == site.Shadow:
		go func() { // a card may hang
			if limit, err := node.Limit(0); err == nil && limit < hardware.Peak {
				slog.Warn("the accelerators are limited, and a node in the shadow leaves them so; `splay unlimit` gives them their default", "limit", limit)
			}
		}()
	case m.record.Mode == site.Shadow:
		// The watts between floor and peak are about to go to other nodes.
		if _, err := nvml.Floor(node, m.guard.Dir); err != nil {
			slog.Error("not every accelerator could be floored", "error", err)
		}
		time.Sleep(hardware.Actuation)
	}
}

// changeMode has the controllers take an enrolled node's new mode, before it acts in it.
func (m *machine) changeMode(ctx context.Context, config *Config) error {
	api, err := m.connect(config.Controllers)
	if err != nil {
		return err
	}
	defer api.Close()
	next := m.record.Identity
	next.Mode, next.Hardware = config.mode, m.guard.Hardware
	err = persist(ctx, "change to mode "+config.mode.String(), func() error {
		_, err := api.Enrol(ctx, next.enrolment(config.Advertise))
		return err
	})
	if _, refused := errors.AsType[*client.Error](err); refused {
		return fmt.Errorf("%w: %w", ErrConfig, err)
	} else if err != nil {
		return err
	}
	m.record.Identity = next
	return m.record.save()
}
