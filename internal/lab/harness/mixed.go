package harness

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/site"
	"splay/internal/daemon/agentd"
	"splay/internal/lab/liveplant"
	"splay/internal/power/wire"
)

// work is the [agentd.Work] of a node of a live plant.
type work struct {
	*liveplant.Jobs
	// alone says that the plant has this node only, and so plays its part of a gang by itself.
	alone bool
}

// play hands the plant those of the tasks that have accelerators.
func (w work) play(tasks []wire.Task, profiles map[site.JobID]liveplant.Profile) {
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(t wire.Task) bool { return t.Slots == 0 })
	if w.alone {
		for i := range tasks {
			tasks[i].Rank, tasks[i].Nodes = 0, 1
		}
	}
	w.RunProfiled(tasks, profiles)
}

func (w work) WithAdopted(tasks agentd.Tasks) agentd.Tasks { return adopted{tasks, w} }

func (w work) WithCommands(ctx context.Context, commands agentd.Tasks, api *client.Client, edge agentd.Edge) (agentd.Tasks, agentd.Edge) {
	m := &mixed{commands: commands, plant: w, api: api, latest: make(chan list, 1)}
	go m.sort(ctx)
	return m, m.drive(edge)
}

// adopted has simulated accelerators draw for each adopted job, in a rhythm of the plant's choosing.
type adopted struct {
	agentd.Tasks
	plant work
}

func (a adopted) Run(tasks []wire.Task) {
	a.Tasks.Run(tasks)
	profiles := map[site.JobID]liveplant.Profile{}
	for _, task := range tasks {
		profiles[task.Job] = liveplant.Profile{}
	}
	a.plant.play(tasks, profiles)
}

// mixed runs a node's tasks on simulated accelerators. A job with a command runs
// for real, and its accelerators follow its hook; the plant plays any other.
type mixed struct {
	commands agentd.Tasks
	plant    work
	api      *client.Client
	latest   chan list
	// given numbers the latest list from the agent, and handed the latest that has been handed on.
	given, handed atomic.Uint64
	// hurry gives up the question that is on its way to the API.
	hurry atomic.Pointer[context.CancelFunc]

	mu       sync.Mutex
	profiles map[site.JobID]liveplant.Profile // of the tasks handed on
	playing  []wire.Task                      // the plant's latest list
}

type list struct {
	number uint64
	tasks  []wire.Task
}

// Behind implements [agentd.Laggard].
func (m *mixed) Behind() bool { return m.handed.Load() != m.given.Load() }

// Withholds implements [agentd.Laggard]. Until a first list is handed on, any job may be an earlier agent's.
func (m *mixed) Withholds(job site.JobID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, known := m.profiles[job]
	return !known && m.handed.Load() != 0
}

// Plays implements [agentd.Laggard].
func (m *mixed) Plays(job site.JobID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	profile, known := m.profiles[job]
	return known && !profile.Driven && m.handed.Load() != 0
}

func (m *mixed) Run(tasks []wire.Task) {
	select {
	case <-m.latest:
	default:
	}
	m.latest <- list{m.given.Add(1), slices.Clone(tasks)}
	if hurry := m.hurry.Load(); hurry != nil && slices.ContainsFunc(tasks, shed) {
		(*hurry)()
	}
}

// shed reports whether a task is being stopped for a curtailment, which cannot wait for the API.
func shed(task wire.Task) bool { return task.Stop && task.ShedAt != 0 }

func (m *mixed) Ended(into []wire.TaskStatus) []wire.TaskStatus {
	m.mu.Lock()
	defer m.mu.Unlock()
	played := slices.DeleteFunc(m.plant.Ended(into)[len(into):], func(s wire.TaskStatus) bool { return m.profiles[s.Job].Driven })
	ended := m.commands.Ended(append(into, played...))
	m.release(ended[len(into)+len(played):])
	return ended
}

// release has the plant stop drawing for commands that have ended, as real accelerators would. It would otherwise go on until
// the node's next assignment, while a sealed node's ledger had already given those watts to other jobs. The caller holds the lock.
func (m *mixed) release(ended []wire.TaskStatus) {
	changed := false
	for i := range m.playing {
		task := &m.playing[i]
		hasEnded := slices.ContainsFunc(ended, func(s wire.TaskStatus) bool { return s.Job == task.Job && s.Attempt == task.Attempt })
		if hasEnded && !task.Stop {
			task.Stop = true
			changed = true
		}
	}
	if changed {
		m.plant.play(m.playing, m.profiles)
	}
}

// describeTimeout is the longest that a list waits for the API.
const describeTimeout = 5 * time.Second

// sort hands on each list of tasks once it has asked which have commands, and asks again until it knows.
func (m *mixed) sort(ctx context.Context) {
	var next list
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case next = <-m.latest:
		case <-retry:
		}
		if slices.ContainsFunc(next.tasks, shed) {
			m.hand(next, m.profiles)
		}
		profiles, err := m.describe(ctx, next.tasks)
		if retry = nil; err != nil {
			slog.Warn("asking again what a task is", "error", err)
			retry = time.After(250 * time.Millisecond)
		}
		m.hand(next, profiles)
	}
}

// hand gives the runner every task that may have a command. So one that the API does not describe
// is stopped or given up as on any other node, and holds up no other task.
func (m *mixed) hand(next list, profiles map[site.JobID]liveplant.Profile) {
	unknown := func(t wire.Task) bool { _, known := profiles[t.Job]; return !known }
	m.mu.Lock()
	defer m.mu.Unlock()
	m.profiles = profiles
	m.commands.Run(slices.DeleteFunc(slices.Clone(next.tasks), func(t wire.Task) bool { return !unknown(t) && !profiles[t.Job].Driven }))
	if m.handed.Load() == 0 && slices.ContainsFunc(next.tasks, unknown) {
		return // The plant may be playing it for an earlier agent, and would end it if it were left out.
	}
	m.playing = slices.DeleteFunc(slices.Clone(next.tasks), unknown)
	m.plant.play(m.playing, profiles)
	m.handed.Store(next.number)
}

// describe returns the profiles that it could get, and why it lacks any other.
func (m *mixed) describe(ctx context.Context, tasks []wire.Task) (_ map[site.JobID]liveplant.Profile, failed error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	m.hurry.Store(&cancel)
	profiles := map[site.JobID]liveplant.Profile{}
	for _, task := range tasks {
		profile, known := m.profiles[task.Job] // only this goroutine writes it
		if !known {
			// This only reads. The runner asks again, with its claim, before any command begins.
			answer, err := m.api.GetTask(ctx, &pb.GetTaskRequest{Job: uint64(task.Job), Attempt: task.Attempt, Running: true})
			if err != nil {
				failed = err
				continue
			}
			simulated := answer.GetSpec().GetSimulated()
			profile = liveplant.Profile{PeriodS: simulated.GetPeriodS(), Duty: simulated.GetDuty(), WorkS: simulated.GetWorkS()}
			if len(answer.GetSpec().GetCommand()) > 0 {
				profile = liveplant.Profile{Driven: true}
			}
		}
		profiles[task.Job] = profile
	}
	return profiles, failed
}

// drive makes a real job's simulated accelerators follow its calls of the hook.
func (m *mixed) drive(edge agentd.Edge) agentd.Edge {
	return func(job site.JobID, compute bool) time.Duration {
		wait := edge(job, compute)
		if m.plant.Drive(job, compute); wait > 0 {
			m.plant.Wait(job, wait)
		}
		return wait
	}
}
