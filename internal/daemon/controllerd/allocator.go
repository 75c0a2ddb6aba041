package controllerd

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/version"
	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/peer"
	"splay/internal/daemon/priority"
	"splay/internal/power/allocator"
)

// enquireEvery is how often an allocator asks the controllers whether the roster has changed.
const enquireEvery = 100 * time.Millisecond

// restoredError ends an allocator's Host, whose Book means nothing to the new cluster.
type restoredError struct {
	controllers map[site.ControllerID]string // of the new cluster
}

func (*restoredError) Error() string { return "the cluster has been restored from a backup" }

// RunAllocator is an allocator: a controller's lease plane with nothing beside it.
// It stores nothing, and to stop it costs no lease.
func RunAllocator(ctx context.Context, config *AllocatorConfig) error {
	priority.Raise(priority.Allocator)
	return Surroundings{}.RunAllocator(ctx, config)
}

// RunAllocator is [RunAllocator] in these surroundings.
func (s Surroundings) RunAllocator(ctx context.Context, config *AllocatorConfig) error {
	return (&process{config: config.config(), outside: s}).allocate(ctx)
}

func (p *process) allocate(ctx context.Context) error {
	cluster, err := p.config.Key()
	if err != nil {
		return err
	}
	if err := p.takeKeys(cluster); err != nil {
		return err
	}
	p.directory = newDirectory(p.config.Peers)
	p.peers = peer.New(ctx, "", p.keys.Load().identity.PeerClient(), p.directory.address, p.directory.host)
	go p.followKeys(ctx, func(*auth.Identity) {})
	go p.directory.resolve(ctx)
	slog.Info("allocator is up", "id", p.config.ID, "listen", p.config.Listen)
	for seeds := p.config.Peers; ; {
		err := p.allocateForOneFounding(ctx, seeds)
		restored, ok := errors.AsType[*restoredError](err)
		if !ok {
			return err
		}
		slog.Warn("starting afresh: " + err.Error())
		// The controllers of the file may all have been replaced since it was read.
		seeds = maps.Clone(p.config.Peers)
		for id, address := range restored.controllers {
			seeds[id] = address
			p.directory.set(id, address)
		}
	}
}

// allocateForOneFounding serves the cluster that it hears of from seeds.
func (p *process) allocateForOneFounding(ctx context.Context, seeds map[site.ControllerID]string) error {
	running, halt := context.WithCancelCause(ctx)
	defer halt(nil)
	l := newLeasePlane(p)
	if err := l.listen(p.config.Listen); err != nil {
		return err
	}
	p.roster.Store(&datagram.Roster{})
	p.membership.hearsay.Store(nil)
	p.membership.witnessed.Store(0)
	l.host = allocator.New(p.outside.Clock.Now(), allocator.Config{
		ID: p.config.ID, Boot: l.boot, Clock: clock.Wall(), Allocator: true, Version: version.String(),
	}, l)
	l.takeRoster = func(now mono.Time, roster *datagram.Roster) {
		switch old := p.roster.Load().Edition; {
		case !roster.Edition.Supersedes(old):
		case old.Founding != 0 && old.Founding != roster.Edition.Founding:
			halt(&restoredError{roster.Addresses})
		default:
			p.publish(roster)
			l.update(now, allocator.Update{Controllers: slices.Sorted(maps.Keys(roster.Addresses))})
		}
	}
	go l.enquire(running, seeds)
	if err := l.run(running); err != nil || ctx.Err() != nil {
		return err
	}
	return context.Cause(running)
}

// enquire keeps asking for the roster, and says why the allocator serves nobody, while that is so.
func (l *leasePlane) enquire(ctx context.Context, seeds map[site.ControllerID]string) {
	var standing Standing
	explain := time.Now().Add(explainAfter)
	for ok := true; ok; ok = wait.For(ctx, enquireEvery) {
		roster := l.roster.Load()
		controllers := maps.Clone(seeds)
		maps.Copy(controllers, roster.Addresses)
		l.mu.Lock()
		for id := range controllers {
			header := datagram.Header{Kind: datagram.Enquiry, To: uint32(id), Stamp: datagram.Stamp{Boot: l.boot}}
			l.post(header, &roster.Edition, l.directory.pingAddress(id))
			heard := l.membership.hearsay.Load()
			if heard != nil && (heard.Version > roster.Edition.Version || heard.Refutes(roster.Edition)) {
				l.post(header, heard, l.directory.pingAddress(id))
			}
		}
		ready := l.host.Ready()
		l.unlock()
		if ready != standing.Ready {
			standing.Ready = ready
			slog.Info("standing", "ready", ready)
			l.report(standing)
		}
		if problem := allocatorProblem(l.config.ID, roster, ready); problem != "" && time.Now().After(explain) {
			explain = time.Now().Add(explainEvery)
			slog.Warn("this allocator " + problem)
		}
	}
}

func allocatorProblem(id site.ControllerID, roster *datagram.Roster, ready bool) string {
	switch {
	case roster.Edition.Founding == 0:
		return "has heard from no controller: check that they run, that they have its key file, and that UDP reaches the port after theirs"
	case roster.Addresses[id] != "":
		return "has a controller's id: give it another"
	case roster.Allocators[id] == "":
		return "is not one of the site's: run `splay allocators add`"
	case !ready:
		return "gets no answer to its pings: check that UDP reaches the port after " + roster.Allocators[id]
	}
	return ""
}
