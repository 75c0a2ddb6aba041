package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
)

// This file holds the load of projects that share a site, with their users' secrets.

// A team is a project. Its figures are in eighths of the site's accelerators.
type team struct {
	name              string
	guarantee, borrow int
}

// User i is in team i % len(teams). The guarantees leave an eighth of the site over.
var teams = []team{
	{"team-owner", 3, 0},  // asks for its guarantee in bursts, and so must reclaim it
	{"team-modest", 1, 0}, // has only preemptible jobs within its guarantee, so none may be stopped
	{"team-greedy", 2, 4}, // asks for more than it may hold
	{"team-capped", 1, 1}, // likewise
}

const (
	ownerTeam, modestTeam = 0, 1
	secretName            = "CHECK_SECRET"
)

// eighths returns so many eighths of the accelerators of some nodes.
func eighths(count, nodes int) int { return count * nodes * gpusPerNode / 8 }

// foundTeams makes the projects, and gives each user a secret.
func (r *run) foundTeams(ctx context.Context) error {
	for i, t := range teams {
		request := &pb.SetProjectRequest{
			Name: t.name, AddUsers: []string{userName(i), userName(i + len(teams))},
			Gpus: new(uint32(eighths(t.guarantee, r.nodes))), BorrowGpus: new(uint32(eighths(t.borrow, r.nodes))),
		}
		if _, err := persist(ctx, r.operator[0].SetProject, request); err != nil {
			return err
		}
	}
	for user := range users {
		r.changeSecret(ctx, user)
	}
	return r.loosen(ctx)
}

// loadTeams has each team run its jobs, while every user pries into the others'.
func (r *run) loadTeams(ctx, loading context.Context) {
	var all sync.WaitGroup
	run := func(t int, spec *pb.JobSpec, lasts time.Duration) {
		spec.Project, spec.Split, spec.Secrets = teams[t].name, true, []string{secretName}
		j := r.newSteadyJob(t+len(teams)*rand.N(2), spec, lasts, 0)
		j.Terms.Guaranteed = t == ownerTeam || t == modestTeam
		j.runFor(ctx, loading, time.Minute)
	}
	// Each client has one job at a time, so together they stay within the guarantee.
	for _, t := range []int{ownerTeam, modestTeam} {
		repeat(loading, &all, 2, func() {
			half := eighths(teams[t].guarantee, r.nodes) / 2
			run(t, &pb.JobSpec{Gpus: uint32(half - rand.N(2)), Preemptible: t == modestTeam, Priority: -5}, time.Second+rand.N(4*time.Second))
			pause(loading, rand.N(5*time.Second))
		})
	}
	for t := modestTeam + 1; t < len(teams); t++ {
		repeat(loading, &all, r.nodes*(teams[t].guarantee+teams[t].borrow)/4+3, func() {
			spec := &pb.JobSpec{Gpus: uint32(2 + rand.N(r.nodes-2)), Preemptible: rand.N(5) > 0, Priority: rand.N[int32](residentPriority)}
			run(t, spec, 2*time.Second+rand.N(10*time.Second))
		})
	}
	repeat(loading, &all, 1, func() { r.changeSecret(ctx, skewed(users)) })
	repeat(loading, &all, 2, func() { r.useAndRevoke(ctx) })
	repeat(loading, &all, 1, func() { r.searchDisks(); pause(loading, 20*time.Second) })
	all.Go(func() { paced(loading, r.rate*4/10, func() { r.pry(ctx) }) })
	all.Go(func() { paced(loading, r.rate/25, func() { r.trespass(ctx) }) })
	all.Go(func() { paced(loading, r.rate/10, func() { r.readRunning(ctx, r.operator.any()) }) })
	all.Wait()
	r.searchDisks()
}

// changeSecret gives a user's secret a value that it has never had.
func (r *run) changeSecret(ctx context.Context, user int) {
	order := &secretOrder{User: userName(user), Value: fmt.Sprintf("hush-%08d", len(r.Secrets))}
	r.Secrets = append(r.Secrets, order)
	r.insist(ctx, r.users[user], &order.Tries, func(ctx context.Context, c *client.Client, _ *try) error {
		_, err := c.SetSecret(ctx, &pb.SetSecretRequest{Name: secretName, Value: order.Value})
		return err
	})
}
