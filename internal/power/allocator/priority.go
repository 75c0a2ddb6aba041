package allocator

import (
	"splay/internal/base/site"
	"splay/internal/power/level"
)

// standing sums up the power priorities of a feeder's tasks.
type standing struct {
	// bonus is the watts that their priorities add to their limits, and span is from their floors to their peaks.
	bonus, span site.Watts
}

// add enters a node's tasks, or with sign -1 takes them out.
func (s *standing) add(n *Node, sign site.Watts) {
	for i := range n.Assignment.Tasks {
		task := &n.Assignment.Tasks[i]
		count := sign * site.Watts(task.Slots.Count())
		s.bonus += count * site.Watts(level.PriorityBonus(task.Priority)*float64(n.Hardware.Peak))
		s.span += count * (n.Hardware.Peak - n.Hardware.Floor)
	}
}

// favour returns lease.Load.Favour.
func (s *standing) favour() float64 { return float64(s.bonus) / float64(max(s.span, 1)) }
