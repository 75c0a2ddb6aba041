package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// watchProcessors records the spans in which this run's processors were hardly ever idle, until ctx ends.
// That excuses nothing. It only helps a reader to tell a starved process from a fault of splay's.
func (r *run) watchProcessors(ctx context.Context) {
	const every, leastIdle = 500 * time.Millisecond, 0.15
	from := r.now()
	idle, total := processorTimes()
	for pause(ctx, every) {
		until := r.now()
		nowIdle, nowTotal := processorTimes()
		if nowIdle-idle < leastIdle*(nowTotal-total) {
			r.note(func() { r.Saturated = append(r.Saturated, span{from, until}) })
		}
		from, idle, total = until, nowIdle, nowTotal
	}
}

// processorTimes sums the ticks of the processors that this process may use. Both are 0 if the kernel does not say.
func processorTimes() (idle, total float64) {
	var allowed unix.CPUSet
	text, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	for line := range strings.Lines(string(text)) {
		var cpu int
		var user, nice, system, resting, waiting, irq, softIRQ, stolen float64
		_, err := fmt.Sscanf(line, "cpu%d %f %f %f %f %f %f %f %f", &cpu, &user, &nice, &system, &resting, &waiting, &irq, &softIRQ, &stolen)
		if err == nil && !strings.HasPrefix(line, "cpu ") && allowed.IsSet(cpu) {
			idle += resting + waiting
			total += user + nice + system + resting + waiting + irq + softIRQ + stolen
		}
	}
	return idle, total
}

const starvedWords = ", on saturated processors"

// starved returns words to add to a breach, if the processors were saturated in the second before a span or during it.
func (r *record) starved(s span) string {
	if slices.ContainsFunc(r.Saturated, span{s.From - time.Second, s.Until}.overlaps) {
		return starvedWords
	}
	return ""
}
