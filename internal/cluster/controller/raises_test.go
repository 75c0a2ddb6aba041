package controller

import (
	"testing"
	"time"
)

// heldAside keeps a controller's work that is for another goroutine.
type heldAside struct {
	Ports
	held [][2]func()
}

func (h *heldAside) Aside(work, done func()) { h.held = append(h.held, [2]func(){work, done}) }

// The state's loop finds no raise by itself, and goes on committing however long the search takes.
func TestRaisesAreFoundAwayFromTheStatesLoop(t *testing.T) {
	c := newCluster(t, 1, sealedAndWired(4))
	m := c.leader()
	ports := &heldAside{Ports: m}
	m.ports = ports
	c.run(time.Second)
	c.runConfirming(3 * time.Second)
	c.do(submit("meanwhile", 1))
	if raises := len(m.state.Division().Raises); raises > 0 {
		t.Fatalf("the loop has found %d raises", raises)
	}
	m.ports = m
	for _, aside := range ports.held {
		m.Aside(aside[0], aside[1])
	}
	c.runConfirming(3 * time.Second)
	if len(m.state.Division().Raises) == 0 {
		t.Error("no ceiling was raised")
	}
}
