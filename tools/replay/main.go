// Replay runs a week of a job trace through splay's queue, with the jobs' real run times, and prints
// how full the site was and how long jobs waited. Power and the ramp hold nothing up.
//
//	go run ./tools/replay [flags] TRACE.csv...
//
// A trace has the columns submission_time and duration, in seconds, and num_gpu.
package main

import (
	"cmp"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"splay/internal/base/site"
)

const week = 7 * 24 * time.Hour

type job struct {
	user                     string
	size                     int
	submitted, length, start time.Duration
	// first is when it became its user's oldest waiting job.
	first time.Duration
	// passed reports that the job would at some time have fitted, but for its user's jobs that started since it was first.
	// overtaken is the same for all of its user's later jobs, whenever they started.
	passed, overtaken bool
	// room is when it was first passed.
	room time.Duration
	// racks is how many it ran in.
	racks int
}

type options struct {
	// A node has width accelerators, and a rack has so many nodes, or 0 if there are no racks.
	nodes, width, rack int
	split, fcfs, blind bool
	limits             float64
}

func main() {
	var o options
	number := flag.Int("week", 1, "which week of the trace, from 0")
	load := flag.Float64("load", 1.25, "the week's work, as a multiple of what the site can do in a week")
	users := flag.Bool("users", false, "make each file a user, instead of all one")
	flag.BoolVar(&o.split, "split", false, "let every job be split")
	flag.BoolVar(&o.fcfs, "fcfs", false, "replay first come, first served on any accelerators, instead of splay")
	flag.Float64Var(&o.limits, "limits", 0, "give each job a time limit of this multiple of its run time; 0 is none")
	flag.IntVar(&o.width, "width", 8, "accelerators on a node")
	flag.IntVar(&o.nodes, "nodes", 0, "give the site this many nodes, and lay the trace's weeks over each other until they make the load; 0 sizes the site to the week")
	flag.IntVar(&o.rack, "rack", 0, "nodes in an NVLink rack; 0 is no racks")
	flag.BoolVar(&o.blind, "blind", false, "do not tell splay of the racks")
	var teams []*team
	flag.Func("guarantees", "make each file a team, with these `parts` of the site, such as 0.6,0.4; the replay then ends with the week", func(list string) error {
		for i, text := range strings.Split(list, ",") {
			part, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return err
			}
			teams = append(teams, &team{name: fmt.Sprint("team-", i+1), part: part})
		}
		return nil
	})
	firm := flag.Float64("firm", 0, "with guarantees, the part of the jobs that are not preemptible")
	flag.Parse()
	if teams != nil && len(teams) != flag.NArg() {
		log.Fatal("need one guarantee for each file")
	}

	var jobs []*job
	for i, path := range flag.Args() {
		user := "all"
		if teams != nil {
			user = teams[i].name
		} else if *users {
			user = path
		}
		more, err := read(path, user)
		if err != nil {
			log.Fatalf("%s: %v", path, err)
		}
		jobs = append(jobs, more...)
	}
	if o.width < 1 || o.width > site.MaxAccelerators || o.nodes < 0 || o.rack < 0 {
		log.Fatalf("need a width from 1 to %d, and no negative nodes or rack", site.MaxAccelerators)
	}
	if o.nodes == 0 {
		jobs = weekOf(jobs, *number)
	} else {
		jobs = overlay(jobs, *number, *load*float64(o.nodes*o.width)*week.Seconds())
	}
	if len(jobs) == 0 || *load <= 0 || o.limits != 0 && o.limits < 1 {
		log.Fatal("need a trace with jobs in that week, a load over 0, and limits of 0 or at least 1")
	}
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(a.submitted, b.submitted) })
	work, largest := 0.0, 0
	for _, j := range jobs {
		work, largest = work+float64(j.size)*j.length.Seconds(), max(largest, j.size)
	}
	o.nodes = max(cmp.Or(o.nodes, int(work/week.Seconds() / *load / float64(o.width))), (largest+o.width-1)/o.width)
	if teams != nil {
		reportTeams(os.Stdout, jobs, o, teams, *firm)
		return
	}
	report(os.Stdout, jobs, o, replay(jobs, o))
}

// weekOf returns copies of the jobs of one week, dated from its start.
func weekOf(trace []*job, number int) (jobs []*job) {
	for _, j := range trace {
		if j.submitted >= 0 && int(j.submitted/week) == number {
			jobs = append(jobs, &job{user: j.user, size: j.size, submitted: j.submitted % week, length: j.length})
		}
	}
	return jobs
}

// overlay returns one week of about so many accelerator-seconds. It is made of the trace's weeks from the given one on, round and round.
// Of the last, it takes jobs at random.
func overlay(trace []*job, number int, work float64) (jobs []*job) {
	weeks := 0
	for _, j := range trace {
		weeks = max(weeks, int((j.submitted+week)/week))
	}
	random := rand.New(rand.NewPCG(uint64(number), 0))
	for ; work > 0 && weeks > 0; number++ {
		more := weekOf(trace, number%weeks)
		for _, i := range random.Perm(len(more)) {
			if work > 0 {
				jobs, work = append(jobs, more[i]), work-float64(more[i].size)*more[i].length.Seconds()
			}
		}
	}
	return jobs
}

func read(path, user string) (jobs []*job, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	for i, row := range rows[1:] {
		cell := func(name string) float64 {
			column := slices.Index(rows[0], name)
			if column < 0 {
				err = fmt.Errorf("there is no column %s", name)
				return 0
			}
			value, bad := strconv.ParseFloat(row[column], 64)
			err = errors.Join(err, bad)
			return value
		}
		seconds := func(name string) time.Duration { return time.Duration(cell(name)) * time.Second }
		j := &job{user: user, size: int(cell("num_gpu")), submitted: seconds("submission_time"), length: max(seconds("duration"), time.Second)}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+2, err)
		}
		if j.size > 0 {
			jobs = append(jobs, j)
		}
	}
	return jobs, nil
}

// packed returns the part that ran in one rack, of the jobs that fit one and need more than so many nodes.
func packed(jobs []*job, o options, nodes int) float64 {
	fit, inOne := 0, 0
	for _, j := range jobs {
		if j.size <= nodes*o.width || j.size > o.rack*o.width {
			continue
		}
		fit++
		if j.racks == 1 {
			inOne++
		}
	}
	return float64(inOne) / float64(max(fit, 1))
}

func report(out io.Writer, jobs []*job, o options, result outcome) {
	passed, overtaken, delay := 0, 0, time.Duration(0)
	for _, j := range jobs {
		if j.passed {
			passed, delay = passed+1, max(delay, j.start-j.room)
		}
		if j.overtaken {
			overtaken++
		}
	}
	fmt.Fprintf(out, "%d jobs on %d accelerators; backlog for %.0f h, with %.2f%% in use\n", len(jobs), o.nodes*o.width, result.backlog.Hours(), 100*result.used)
	fmt.Fprintf(out, "%d passed with room free, by at most %v; %d overtaken\n", passed, delay, overtaken)
	if o.rack > 0 {
		fmt.Fprintf(out, "in one rack: %.2f%% of the jobs that fit one, %.1f%% of those on several nodes, and %.1f%% of those on over two\n",
			100*packed(jobs, o, 0), 100*packed(jobs, o, 1), 100*packed(jobs, o, 2))
	}
	fmt.Fprintln(out, "size     jobs   wait in hours: mean  median     p99    most")
	for _, class := range [][2]int{{1, 1}, {2, 4}, {5, 8}, {9, 32}, {33, 1 << 30}} {
		var waits []float64
		sum := 0.0
		for _, j := range jobs {
			if j.size >= class[0] && j.size <= class[1] {
				waits = append(waits, (j.start - j.submitted).Hours())
				sum += waits[len(waits)-1]
			}
		}
		if slices.Sort(waits); len(waits) > 0 {
			at := func(part float64) float64 { return waits[int(part*float64(len(waits)-1))] }
			fmt.Fprintf(out, "from %-2d %5d %21.2f %7.2f %7.2f %7.2f\n", class[0], len(waits), sum/float64(len(waits)), at(0.5), at(0.99), at(1))
		}
	}
}
