package main

import (
	"context"
	"slices"
)

// A scene is a kind of site, the load on it, and the faults that it suffers.
type scene struct {
	name string
	// prepare sets the site up once its nodes are ready, and may be nil.
	prepare func(r *run, ctx context.Context) error
	// load returns once loading has ended and all of its jobs have too.
	load func(r *run, ctx, loading context.Context)
	// storm is what fails. With none, all processes share one network, and so none is cut off.
	storm *stormPlan
	// stands says that the site is sealed, and that its nodes hold no lease by choice.
	stands bool
	// private leaves the site as a new one is, where users see only their own projects' jobs.
	private bool
	// checks are judged beside the common ones.
	checks []check
}

// scenes are described in the package's comment. The first is the default.
var scenes = []*scene{
	{name: "power", load: (*run).load},
	{
		name: "gangs", prepare: (*run).loosen, load: (*run).loadGangs, storm: &stormPlan{pace: 1, harmsAgents: true},
		checks: slices.Concat(attemptChecks, []check{{"notices", checkNotices}, {"restarts", checkRestarts}, {"recovery", checkRecovery}}),
	},
	{
		name: "standing", prepare: (*run).seal, load: (*run).load, storm: &stormPlan{pace: 4, harmsAgents: true}, stands: true,
		checks: []check{{"in force", checkInForce}, {"standing", checkStanding}},
	},
	{
		name: "corridor", prepare: (*run).guarantee, load: (*run).loadCorridor, storm: &stormPlan{pace: 1}, stands: true,
		checks: slices.Concat(attemptChecks, []check{{"notices", checkNotices}, {"standing", checkStanding}, {"grid", checkGrid}, {"curtailed", checkCurtailments}}),
	},
	{
		name: "teams", prepare: (*run).foundTeams, load: (*run).loadTeams, storm: &stormPlan{pace: 4, harmsAgents: true}, private: true,
		checks: slices.Concat(attemptChecks, []check{
			{"notices", checkNotices}, {"projects", checkProjects}, {"reclaim", checkReclaims},
			{"privacy", checkPrivacy}, {"secrets", checkSecrets}, {"trespass", checkTrespasses}, {"revoked", checkRevocations},
		}),
	},
}

// attemptChecks apply wherever jobs run the steady command.
var attemptChecks = []check{{"cards", checkCards}, {"stops", checkStops}}

// sceneNamed returns nil if there is no such scene. The empty name is the default's.
func sceneNamed(name string) *scene {
	for _, s := range scenes {
		if s.name == name || name == "" {
			return s
		}
	}
	return nil
}
