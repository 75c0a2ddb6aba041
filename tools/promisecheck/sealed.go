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

// This file holds the load on a sealed site whose nodes stand.

const (
	// The grid's limit lets the draw move by gridW for each node within gridWindow.
	gridW      = 2500.0
	gridWindow = 2 * time.Second
	// calm is how long a sealed site is left alone after its load, for its nodes to stand again.
	calm = 10 * time.Second

	curtailNotice = 20 * time.Second
	curtailLength = 12 * time.Second
)

// seal gives the site a grid's limit, which seals it.
func (r *run) seal(ctx context.Context) error {
	r.GridW = gridW * float64(r.nodes)
	request := &pb.SetSwingRequest{BudgetW: new(1e7), Sealing: pb.Sealing_SEALING_ON, Limits: []*pb.GridLimit{{WindowS: gridWindow.Seconds(), LimitW: r.GridW}}}
	_, err := persist(ctx, r.operator[0].SetSwing, request)
	return err
}

// orderSeal turns the seal on or off.
func (r *run) orderSeal(ctx context.Context, on bool) {
	request := &pb.SetSwingRequest{Sealing: pb.Sealing_SEALING_OFF}
	if on {
		request.Sealing = pb.Sealing_SEALING_ON
	}
	if _, err := persist(ctx, r.operator[0].SetSwing, request); err != nil {
		r.trouble("the seal could not be set: %v", err)
	}
}

// guarantee seals the site, and returns once the corridor is said to be guaranteed. That takes the budget's window of a minute.
func (r *run) guarantee(ctx context.Context) error {
	if err := r.seal(ctx); err != nil {
		return err
	}
	for {
		site, err := persist(ctx, r.operator[0].GetSite, &pb.GetSiteRequest{})
		if err != nil || site.GetContract().GetGuaranteed() {
			return err
		}
		if !pause(ctx, 100*time.Millisecond) {
			return fmt.Errorf("the corridor is not guaranteed: %s", site.GetContract().GetReason())
		}
	}
}

// loadCorridor is the load of gangs, under a fixed cap and one curtailment after another.
func (r *run) loadCorridor(ctx, loading context.Context) {
	var all sync.WaitGroup
	all.Go(func() { r.loadGangs(ctx, loading) })
	for pause(loading, 5*time.Second+rand.N(10*time.Second)) {
		r.curtail(ctx)
		pause(loading, curtailNotice+curtailLength)
	}
	all.Wait()
}

// curtail orders the site's draw down for a while, to somewhat over its floors.
func (r *run) curtail(ctx context.Context) {
	order := &curtailment{Watts: float64(r.nodes) * (floorW + 1000 + 3000*rand.Float64())}
	r.Curtailments = append(r.Curtailments, order)
	request := &pb.CurtailRequest{
		CapW: order.Watts, InS: curtailNotice.Seconds(), ForS: curtailLength.Seconds(), IdempotencyKey: fmt.Sprint("check-curtail-", len(r.Curtailments)),
	}
	r.insist(ctx, r.operator, &order.Tries, func(ctx context.Context, c *client.Client, _ *try) error {
		answer, err := c.Curtail(ctx, request)
		for _, made := range answer.GetCurtailments() {
			order.Holds = span{made.GetBy().AsTime().Sub(r.Began), made.GetUntil().AsTime().Sub(r.Began)}
			order.ShortW = made.GetShortW()
		}
		return err
	})
}
