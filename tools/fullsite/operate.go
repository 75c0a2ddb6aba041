package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/translate"
)

// rackNodes are declared off together.
const rackNodes = 18

// operator makes the changes that concern the stand-ins.
type operator struct {
	*whole
	api     *client.Client
	standIn *standIn
}

// operate takes each step at its time from now, and prints how it went.
func operate(ctx context.Context, cluster *auth.Cluster, w *whole, s *standIn) error {
	zero := time.Now()
	config := client.Config{CA: cluster.CA(), Token: cluster.Sign(auth.NewClaims(auth.Operator, "operator")), Timeout: 20 * time.Second}
	for id := range site.ControllerID(w.Site.Controllers) {
		config.Controllers = append(config.Controllers, address(id+1).String())
	}
	api, err := client.New(config)
	if err != nil {
		return err
	}
	defer api.Close()
	o := operator{w, api, s}
	for _, step := range []struct {
		at   time.Duration
		name string
		do   func(context.Context) error
	}{
		{15 * time.Second, "every live node has an allocation", o.checkAllocations},
		{20 * time.Second, "the stand-ins' gang is placed", o.placeGang},
		{35 * time.Second, "any submissions are made", o.submit},
		{45 * time.Second, "a node enrols", o.enrol},
		{65 * time.Second, "a rack is declared off", o.declareOff},
		{85 * time.Second, "a limit is cut", o.cut},
		{w.Duration() - 5*time.Second, "every live node has an allocation", o.checkAllocations},
	} {
		wait.For(ctx, step.at-time.Since(zero))
		began := time.Now()
		if failure := step.do(ctx); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", step.name, failure))
			step.name += ": FAILED"
		}
		fmt.Printf("%5.1f to %5.1f s, after %d elections: %s\n", began.Sub(zero).Seconds(), time.Since(zero).Seconds(), s.elections(), step.name)
	}
	return err
}

func (o *operator) checkAllocations(ctx context.Context) error {
	have := 0
	for request, read := (&pb.ListGrantsRequest{}), 0; read < o.live; {
		request.PageSize = uint32(min(o.live-read, 1000))
		page, err := o.api.ListGrants(ctx, request)
		if err != nil {
			return err
		}
		for _, grant := range page.GetGrants() {
			read++
			if grant.GetAllocationW() > grant.GetFloorW() {
				have++
			}
		}
		request.PageToken = page.GetNextPageToken()
	}
	if have < o.live {
		return fmt.Errorf("only %d of %d have", have, o.live)
	}
	return nil
}

func (o *operator) placeGang(ctx context.Context) error {
	spec := &pb.JobSpec{Name: "gang", Gpus: uint32(o.gang() * o.Site.AcceleratorsPerNode), Model: standInModel}
	submitted, err := o.api.Submit(ctx, &pb.SubmitRequest{Spec: spec})
	for err == nil {
		var got *pb.GetJobResponse
		got, err = o.api.GetJob(ctx, &pb.GetJobRequest{Id: submitted.GetId()})
		if got.GetJob().GetState() != pb.JobState_JOB_STATE_QUEUED {
			break
		}
		wait.For(ctx, 200*time.Millisecond)
	}
	return err
}

func (o *operator) enrol(ctx context.Context) error {
	node := o.newcomer()
	_, err := o.api.Enrol(ctx, &pb.EnrolRequest{
		Name: nameOf(node), Address: "127.0.0.1:1", Feeder: uint32(o.Feeder(node)), Hardware: translate.HardwareMessage(o.HardwareOf(0)),
		Secret: strings.Repeat("s", 16), Model: standInModel,
	})
	return err
}

func (o *operator) declareOff(ctx context.Context) error {
	for i := range rackNodes {
		o.standIn.setAlive(o.live+i, false)
	}
	wait.For(ctx, 3*time.Second)
	results := make(chan error)
	for i := range rackNodes {
		go func() {
			_, err := o.api.DeclareOff(ctx, &pb.DeclareOffRequest{Node: nameOf(o.live + i), PoweredOff: true})
			results <- err
		}()
	}
	var last error
	for range rackNodes {
		if err := <-results; err != nil {
			last = err
		}
	}
	return last
}

func (o *operator) cut(ctx context.Context) error {
	limits := o.Wiring(nameOf).Limits
	if len(limits) == 0 {
		return nil
	}
	last := limits[len(limits)-1]
	_, err := o.api.SetLimit(ctx, &pb.SetLimitRequest{Name: last.Name, CapW: 0.8 * float64(last.Supply.Hard)})
	return err
}
