package main

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"splay/internal/power/lease"
)

// rowEvery is the time between the rows of power.csv.
const rowEvery = 100 * time.Millisecond

// settling is how long an overload lasts before a lapse counts as flapping.
const settling = 5 * time.Second

// report reads the run's record of lapsed nodes.
func report(path string, m marks) error {
	lapsed, err := column(path, "lapsed_nodes")
	if err != nil {
		return err
	}
	// The pause began a lease before every node had lapsed. At the very start, none has a lease yet.
	const start = int(10 * time.Second / rowEvery)
	all := slices.Index(lapsed[start:], *nodes)
	if all < 0 || start+all+int(m.overload/rowEvery) > len(lapsed) {
		return errors.New("the record does not cover the pause and the overload")
	}
	lapsed = lapsed[start+all-int(lease.Term/rowEvery):]
	between := func(from, until time.Duration) []int { return lapsed[from/rowEvery : until/rowEvery] }
	back := func(rows []int) time.Duration {
		for len(rows) > 0 && rows[len(rows)-1] == 0 {
			rows = rows[:len(rows)-1]
		}
		return time.Duration(len(rows)) * rowEvery
	}
	fmt.Printf("paused: every lease is back after %v\n", back(between(m.pause, m.rest)))
	fmt.Printf("starved: up to %d lapse, and every lease is back after %v\n", slices.Max(between(m.rest, m.starving)), back(between(m.starving, m.recovery)))
	rows, lapses := between(m.recovery+settling, m.overload), 0
	for i := range rows[1:] {
		lapses += max(rows[i+1]-rows[i], 0)
	}
	fmt.Printf("at 150%%: up to %d lapse in the first %v; then %d to %d have no lease, and their number rises by %d in all\n",
		slices.Max(between(m.recovery, m.recovery+settling)), settling, slices.Min(rows), slices.Max(rows), lapses)
	fmt.Print("the most in each second:")
	for second := range slices.Chunk(between(m.recovery, m.overload), int(time.Second/rowEvery)) {
		fmt.Print(" ", slices.Max(second))
	}
	fmt.Println()
	return nil
}

func column(path, name string) (values []int, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil || len(rows) < 2 || !slices.Contains(rows[0], name) {
		return nil, errors.Join(fmt.Errorf("%s has no %s", path, name), err)
	}
	for _, row := range rows[1:] {
		value, err := strconv.Atoi(row[slices.Index(rows[0], name)])
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
