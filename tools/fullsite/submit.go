package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "splay/api/splayv1"
)

const (
	submitters = 64
	submitFor  = 8 * time.Second
)

// submit has some clients each submit one job after another, if the flag asks for that, and prints their rate.
// The site is full, so the jobs stay queued.
func (o *operator) submit(ctx context.Context) error {
	if !*submissions {
		return nil
	}
	times, errs := make([][]time.Duration, submitters), make([]error, submitters)
	var clients sync.WaitGroup
	began := time.Now()
	for i := range submitters {
		spec := &pb.JobSpec{Name: "j", Gpus: uint32(o.Site.AcceleratorsPerNode), Model: standInModel}
		clients.Go(func() {
			for time.Since(began) < submitFor && errs[i] == nil {
				sent := time.Now()
				_, errs[i] = o.api.Submit(ctx, &pb.SubmitRequest{Spec: spec})
				times[i] = append(times[i], time.Since(sent))
			}
		})
	}
	clients.Wait()
	all := slices.Sorted(slices.Values(slices.Concat(times...)))
	fmt.Printf("%.0f submissions a second: p50 %v, p99 %v\n", float64(len(all))/time.Since(began).Seconds(),
		all[len(all)/2].Round(time.Millisecond), all[len(all)*99/100].Round(time.Millisecond))
	return errors.Join(errs...)
}
