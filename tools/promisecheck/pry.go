package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
)

// This file holds what users try that is none of their business.

var (
	// marks matches the names of users and of jobs, and the values of secrets.
	marks       = regexp.MustCompile(`user-\d|check-\d+|hush-\d{8}`)
	secretMarks = regexp.MustCompile(`hush-\d{8}`)
)

// questions are the reads that could tell of other people. Each is given a job and a user, who may be anybody.
var questions = map[string]func(ctx context.Context, c *client.Client, how pb.Consistency, job uint64, user string) (any, error){
	"GetJob": func(ctx context.Context, c *client.Client, how pb.Consistency, job uint64, _ string) (any, error) {
		return c.GetJob(ctx, &pb.GetJobRequest{Consistency: how, Id: job})
	},
	"WaitJob": func(ctx context.Context, c *client.Client, _ pb.Consistency, job uint64, _ string) (any, error) {
		return c.WaitJob(ctx, &pb.WaitJobRequest{Id: job, TimeoutS: 0.1})
	},
	"ReadLogs": func(ctx context.Context, c *client.Client, _ pb.Consistency, job uint64, _ string) (any, error) {
		return c.ReadLogs(ctx, &pb.ReadLogsRequest{Id: job})
	},
	"ListRanks": func(ctx context.Context, c *client.Client, _ pb.Consistency, job uint64, _ string) (any, error) {
		return c.ListRanks(ctx, &pb.ListRanksRequest{Id: job})
	},
	"ListJobs": func(ctx context.Context, c *client.Client, how pb.Consistency, _ uint64, user string) (any, error) {
		return c.ListJobs(ctx, &pb.ListJobsRequest{Consistency: how, User: user, NewestFirst: true, PageSize: 20})
	},
	"ListEvents": func(ctx context.Context, c *client.Client, how pb.Consistency, _ uint64, user string) (any, error) {
		return c.ListEvents(ctx, &pb.ListEventsRequest{Consistency: how, User: user, PageSize: 20})
	},
	"ListEvents of a job": func(ctx context.Context, c *client.Client, how pb.Consistency, job uint64, _ string) (any, error) {
		return c.ListEvents(ctx, &pb.ListEventsRequest{Consistency: how, Job: job})
	},
	"GetUsage": func(ctx context.Context, c *client.Client, how pb.Consistency, _ uint64, user string) (any, error) {
		return c.GetUsage(ctx, &pb.GetUsageRequest{Consistency: how, User: user})
	},
	"ListEnergy": func(ctx context.Context, c *client.Client, how pb.Consistency, _ uint64, _ string) (any, error) {
		return c.ListEnergy(ctx, &pb.ListEnergyRequest{Consistency: how})
	},
	"ListProjects": func(ctx context.Context, c *client.Client, how pb.Consistency, _ uint64, _ string) (any, error) {
		return c.ListProjects(ctx, &pb.ListProjectsRequest{Consistency: how})
	},
	"ListQuotas": func(ctx context.Context, c *client.Client, how pb.Consistency, _ uint64, _ string) (any, error) {
		return c.ListQuotas(ctx, &pb.ListQuotasRequest{Consistency: how})
	},
	"ListSecrets": func(ctx context.Context, c *client.Client, how pb.Consistency, _ uint64, _ string) (any, error) {
		return c.ListSecrets(ctx, &pb.ListSecretsRequest{Consistency: how})
	},
	"GetNode": func(ctx context.Context, c *client.Client, how pb.Consistency, job uint64, _ string) (any, error) {
		return c.GetNode(ctx, &pb.GetNodeRequest{Consistency: how, Node: nodeName(int(job % 4))})
	},
}

// recentJob returns one of the latest jobs to be acknowledged.
func (r *run) recentJob() (id uint64) {
	r.note(func() { id = max(r.newest, 60) - rand.N[uint64](60) })
	return id
}

// pry asks one question as any user, and records the names and secrets that are in the answer or the error.
func (r *run) pry(ctx context.Context) {
	asker, about := rand.N(users), ""
	if rand.N(2) == 0 {
		about = userName(rand.N(users))
	}
	for call, ask := range questions { // which a map gives in no set order
		begun := r.beginRead()
		answer, err := ask(ctx, r.users[asker].any(), begun.Asked, r.recentJob(), about)
		text := fmt.Sprint(answer)
		if err != nil {
			text = strings.ReplaceAll(err.Error(), about, "") // a refusal may repeat the name that was asked for
		}
		seen := glimpse{span{begun.From, r.now()}, userName(asker), call, slices.Compact(slices.Sorted(slices.Values(marks.FindAllString(text, -1))))}
		r.note(func() { r.Glimpses = append(r.Glimpses, seen) })
		return
	}
}

// searchDisks records every file of the controllers and the nodes, logs included, that has a secret in the clear.
func (r *run) searchDisks() {
	_ = filepath.WalkDir(r.dir, func(path string, entry fs.DirEntry, err error) error { // files come and go
		if err == nil && entry.Type().IsRegular() && !strings.HasSuffix(path, ".draws") && !strings.HasSuffix(path, ".grants") {
			text, _ := os.ReadFile(path)
			r.FilesSearched++
			if secretMarks.Match(text) {
				r.Spills = append(r.Spills, path)
			}
		}
		return nil
	})
}

// deeds are what only a job's own user may do to it.
var deeds = map[string]func(ctx context.Context, c *client.Client, job uint64) error{
	"cancel": func(ctx context.Context, c *client.Client, job uint64) error {
		_, err := c.CancelJob(ctx, &pb.CancelJobRequest{Id: job})
		return err
	},
	"signal": func(ctx context.Context, c *client.Client, job uint64) error {
		_, err := c.SignalJob(ctx, &pb.SignalJobRequest{Id: job, Signal: "TERM"})
		return err
	},
	"requeue": func(ctx context.Context, c *client.Client, job uint64) error {
		_, err := c.RequeueJob(ctx, &pb.RequeueJobRequest{Id: job})
		return err
	},
	"read the logs of": func(ctx context.Context, c *client.Client, job uint64) error {
		_, err := c.ReadLogs(ctx, &pb.ReadLogsRequest{Id: job})
		return err
	},
	"enter": func(ctx context.Context, c *client.Client, job uint64) error {
		session, err := c.OpenSession(ctx, client.SessionRequest{Job: job, Command: []string{"true"}})
		if err == nil {
			session.Close()
		}
		return err
	},
}

// runningJob returns a job that is running and its user, or 0.
func (r *run) runningJob(ctx context.Context) (id uint64, user int) {
	list, _ := r.operator[0].ListJobs(ctx, &pb.ListJobsRequest{States: []pb.JobState{running}}) // with no answer there is none
	if jobs := list.GetJobs(); len(jobs) > 0 {
		job := jobs[rand.N(len(jobs))]
		return job.GetId(), userIndex(job.GetUser())
	}
	return 0, 0
}

// trespass has some other user, who may be in the same project, try a deed on a running job. An operator tries to enter one too.
func (r *run) trespass(ctx context.Context) {
	job, owner := r.runningJob(ctx)
	if job == 0 {
		return
	}
	for deed, do := range deeds { // which a map gives in no set order
		other := (owner + 1 + rand.N(users-1)) % users
		t, intruder := trespass{By: userName(other), Deed: deed, Job: job}, r.users[other]
		if deed == "enter" && rand.N(2) == 0 {
			t.By, intruder = "an operator", r.operator
		}
		t.Allowed = do(ctx, intruder.any(), job) == nil
		r.note(func() { r.Trespasses = append(r.Trespasses, t) })
		return
	}
}

// useAndRevoke makes a second token for a job's user, and enters the job with it. It then has the token revoked, and goes on using it.
func (r *run) useAndRevoke(ctx context.Context) {
	job, owner := r.runningJob(ctx)
	made, err := r.operator[0].CreateToken(ctx, &pb.CreateTokenRequest{Role: "user", Name: userName(owner), TtlS: time.Hour.Seconds()})
	if err != nil {
		return // as in an outage
	}
	config, err := r.cluster.Config()
	if err != nil {
		r.trouble("cannot read the credentials: %v", err)
		return
	}
	bearer, err := newCaller(client.Config{Controllers: config.Controllers, CA: config.CA, Token: made.GetSecret()})
	if err != nil {
		r.trouble("cannot use a new token: %v", err)
		return
	}
	defer bearer.close()

	v := &revocation{}
	use := func() {
		_, _ = r.attempt(ctx, bearer, &v.Uses, func(ctx context.Context, c *client.Client, _ *try) error { // it is on record
			_, err := c.SetSecret(ctx, &pb.SetSecretRequest{Name: "CHECK_SPARE", Value: "nothing"})
			return err
		})
	}
	var session sync.WaitGroup
	session.Go(func() { v.Session = r.enter(ctx, bearer.any(), job) })
	use()
	pause(ctx, 200*time.Millisecond+rand.N(time.Second))
	r.insist(ctx, r.operator, &v.Revoke, func(ctx context.Context, c *client.Client, _ *try) error {
		_, err := c.RevokeToken(ctx, &pb.RevokeTokenRequest{Id: made.GetToken().GetId()})
		return err
	})
	for range 4 {
		use()
	}
	session.Wait()
	r.note(func() { r.Revocations = append(r.Revocations, v) })
}

// enter runs a command that talks for some seconds in a job, and returns from when until when it was heard.
func (r *run) enter(ctx context.Context, c *client.Client, job uint64) (heard span) {
	session, err := c.OpenSession(ctx, client.SessionRequest{Job: job, Command: []string{"bash", "-c", "for i in {1..150}; do echo; sleep .1; done"}})
	if err != nil {
		return span{}
	}
	heard.From = r.now()
	heard.Until = heard.From
	_, _ = session.Run(ctx, new(bytes.Buffer), listener(func() { heard.Until = r.now() }), io.Discard) // it is meant to be cut short
	return heard
}

// listener is a writer that only notes that it was written to.
type listener func()

func (l listener) Write(data []byte) (int, error) {
	l()
	return len(data), nil
}
