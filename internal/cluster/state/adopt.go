package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// An adopted job is one that another scheduler started. Each node declares the work that it finds,
// and the nodes that name the same gang become one job, which is placed where it already runs. From
// then on it is a running job like any other, except that it is never stopped and never queued again.

// Adopt is a node's word on all the work that it has found. It replaces the node's last.
type Adopt struct {
	Node site.NodeID `cbor:"1,keyasint"`
	Work []Work      `cbor:"2,keyasint,omitempty"`
	// Overdue says that the node has waited long enough for the rest of its gangs,
	// and asks for them to be placed as far as they are known. From V6 on, a job also gives up what it has stopped using here.
	Overdue bool `cbor:"3,keyasint,omitempty"`
	// Checked admits only the work that the caps have room for: see [State.Waiting].
	Checked bool `cbor:"125,keyasint,omitempty" since:"3,optional"`
	// Deferred leaves work that no reservation covers to the leader, which alone knows what is kept for silent nodes.
	Deferred bool `cbor:"440,keyasint,omitempty" since:"3,optional"`
	// Ages says for each Work how long it has run.
	Ages []time.Duration `cbor:"175,keyasint,omitempty" since:"3,optional"`
	// Missed adds to what the node has said before.
	Missed []Missed `cbor:"680,keyasint,omitempty" since:"4"`
}

// Work is one node's part of a job that splay did not start.
type Work struct {
	// Gang is the same on all the job's nodes, and differs from every other job's.
	Gang     string     `cbor:"1,keyasint"`
	Name     string     `cbor:"2,keyasint,omitempty"`
	User     string     `cbor:"3,keyasint"`
	Priority int32      `cbor:"4,keyasint,omitempty"`
	Slots    site.Slots `cbor:"5,keyasint"`
	// Members counts the gang's members on this node, and Total those on all, or is 0
	// if that is not known. A member is a node under Slurm, and a pod under Kubernetes.
	Members int `cbor:"6,keyasint,omitempty"`
	Total   int `cbor:"7,keyasint,omitempty"`
	// Project is the account or namespace that the job is for. It becomes the job's label of that name.
	Project string `cbor:"125,keyasint,omitempty" since:"3,optional"`
}

// UnknownUser is billed for adopted work whose user is not known.
const UnknownUser = "unknown"

// member is an entry in the index of the nodes' declared work.
type member struct {
	node site.NodeID
	*Work
}

func (a member) less(b member) bool {
	return cmp.Or(strings.Compare(a.Gang, b.Gang), cmp.Compare(a.node, b.node)) < 0
}

// Adopted reports whether another scheduler started the job.
func (j *Job) Adopted() bool { return j.Gang != "" }

func (c *Adopt) check() *Refusal {
	var taken site.Slots
	for i := range c.Work {
		w := &c.Work[i]
		switch {
		case w.Slots == 0 || w.Slots&taken != 0:
			return refuse(Invalid, "work %d: needs accelerators that no other has", i+1)
		case w.Members < 1 || w.Members > site.MaxAccelerators || w.Total < 0:
			return refuse(Invalid, "work %d: %d of %d members is out of range", i+1, w.Members, w.Total)
		case slices.ContainsFunc(c.Work[:i], func(other Work) bool { return other.Gang == w.Gang }):
			return refuse(Invalid, "work %d: its gang is listed twice", i+1)
		}
		taken |= w.Slots
		spec := w.spec(w.Slots.Count())
		if refusal := first(checkName("gang", w.Gang), spec.check(), checkText("project", w.Project, MaxNameBytes)); refusal != nil {
			return refusal
		}
	}
	return checkMissed(c.Missed)
}

func (w *Work) spec(accelerators int) Spec {
	return Spec{Name: w.Name, User: w.User, Priority: w.Priority, Accelerators: accelerators}
}

// ProjectLabel is the label that holds an adopted job's project.
const ProjectLabel = "project"

// specOf describes a new adopted job. Its reservation gives what its nodes do not.
func (s *State) specOf(w *Work, accelerators int) Spec {
	spec, project := w.spec(accelerators), w.Project
	if r := s.Reservation(w.Gang); r != nil {
		spec.Priority, project = cmp.Or(r.Priority, w.Priority), cmp.Or(project, r.Project)
	}
	if project != "" {
		spec.Labels = map[string]string{ProjectLabel: project}
	}
	spec.Project = cmp.Or(project, s.User(spec.User).Project) // its own scheduler says who may charge to what
	return spec
}

// Settled reports whether the command would change nothing: the node has already
// said the same, and has a task for all of it.
func (s *State) Settled(c *Adopt) bool {
	node := s.Node(c.Node)
	return node != nil && node.Mode != site.Schedule && slices.Equal(node.Work, c.Work) && len(c.Missed) == 0 &&
		!slices.ContainsFunc(c.Work, func(w Work) bool { return !s.serves(node, &w) || c.Overdue && s.shrunk(node, &w) != nil })
}

// taskOf returns the job and the accelerators of a node's task in a gang, if it has one.
func (s *State) taskOf(node *Node, gang string) (*Job, site.Slots) {
	if _, task := s.GangTask(node.ID, gang); task != nil {
		return s.Job(task.Job), task.Slots
	}
	return nil, 0
}

func (s *State) serves(node *Node, w *Work) bool {
	_, held := s.taskOf(node, w.Gang)
	return w.Slots&^held == 0
}

// displaced returns the job of some work, if its task holds an accelerator that other work on the node now has.
// That happens when one pod of a job ends before the rest.
func (s *State) displaced(node *Node, w *Work) *Job {
	job, held := s.taskOf(node, w.Gang)
	if !slices.ContainsFunc(node.Work, func(other Work) bool { return other.Gang != w.Gang && other.Slots&held != 0 }) {
		return nil
	}
	return job
}

// shrunk returns the job of some work, if its task holds an accelerator that the work has stopped using. The job is billed for that
// until the node says that it is overdue. It keeps its shape meanwhile, and so its rhythm, in case another pod takes the place.
func (s *State) shrunk(node *Node, w *Work) *Job {
	job, held := s.taskOf(node, w.Gang)
	if s.Version() < V6 || held&^w.Slots == 0 {
		return nil
	}
	return job
}

func (s *State) adopt(at site.Time, c *Adopt) Result {
	node := s.Node(c.Node)
	switch {
	case node == nil:
		return noNode(c.Node)
	case node.Mode == site.Schedule || node.Revoked:
		return refused(Conflict, "node %q is not enrolled to adopt jobs", node.Name)
	case slices.ContainsFunc(c.Work, func(w Work) bool { return w.Slots>>node.Hardware.Accelerators != 0 }):
		return refused(Invalid, "work: node %q has only %d accelerators", node.Name, node.Hardware.Accelerators)
	}
	for i := range c.Missed {
		s.recordMissed(at, node, &c.Missed[i])
	}
	if !slices.Equal(node.Work, c.Work) {
		next := *node
		next.Work, next.Unadopted = c.Work, s.unadoptedAfter(node, at, c)
		s.putNode(node, &next)
	}
	for i := range c.Work {
		job := s.displaced(s.Node(c.Node), &c.Work[i])
		if job == nil && c.Overdue {
			job = s.shrunk(s.Node(c.Node), &c.Work[i])
		}
		if job != nil && s.Version() >= V2 {
			s.gather(at, &c.Work[i], true, job)
		}
	}
	for i := range c.Work {
		if w := &c.Work[i]; !s.serves(s.Node(c.Node), w) && (c.Overdue || s.complete(w)) {
			s.gather(at, w, c.Overdue, nil)
		}
	}
	return Result{Node: c.Node}
}

// members yields the nodes that have declared a gang, in order.
func (s *State) members(gang string, yield func(member)) {
	s.declared.Ascend(member{Work: &Work{Gang: gang}}, func(m member) bool {
		if m.Gang == gang {
			yield(m)
		}
		return m.Gang == gang
	})
}

// complete reports whether all of a gang has been declared.
func (s *State) complete(w *Work) bool {
	declared := 0
	s.members(w.Gang, func(m member) { declared += m.Members })
	return w.Total > 0 && declared >= w.Total
}

// gather places a gang on the nodes that have declared it. If it runs already, but has grown or is
// the displaced job, this is its next attempt. A node whose accelerators an earlier job has yet to give
// up is waited for until the gang is overdue. Then it keeps only what it has, and the rest joins later.
func (s *State) gather(at site.Time, w *Work, overdue bool, displaced *Job) {
	var pieces []Piece
	running, size, changed, whole := displaced, 0, displaced != nil, true
	s.members(w.Gang, func(m member) {
		node := s.Node(m.node)
		job, held := s.taskOf(node, w.Gang)
		slots := m.Slots
		if slots&^(node.Free()|held) != 0 {
			if whole, slots = false, slots&held; s.Version() < V2 {
				return
			}
		}
		if slots == 0 || running != nil && job != nil && job != running {
			whole = false
			return
		}
		running, changed = cmp.Or(running, job), changed || slots&^held != 0
		pieces, size = append(pieces, Piece{Node: m.node, Slots: slots}), size+slots.Count()
	})
	if !changed || size == 0 || !whole && !overdue {
		return
	}
	job := &Job{ID: s.head.LastJob + 1, Spec: s.specOf(w, size), Gang: w.Gang, State: Queued, Submitted: at}
	if running != nil {
		s.vacate(running)
		*job = *running
		job.State, job.Tasks, job.TasksEnded, job.Accelerators = Queued, 0, 0, size
	} else {
		s.head.LastJob++
		job.User = s.billable(job.User)
	}
	s.noteAdoption(at, job, pieces)
	// Whatever follows the changes sees what it would of any job: it leaves the queue, and begins.
	s.putJob(running, job)
	s.begin(at, job, &Start{Job: job.ID, Attempt: job.AttemptNumber + 1, Placement: pieces}, fmt.Sprintf("adopted on %d of its nodes", len(pieces)))
}

// billable returns who is billed for a user's adopted work, since there is room for only so many users.
func (s *State) billable(user string) string {
	if _, known := s.users.Get(user); !known && s.users.Len() >= MaxUsers {
		return UnknownUser
	}
	return user
}

// vacate takes a job's tasks off their nodes.
func (s *State) vacate(job *Job) {
	for _, piece := range job.Placement {
		if node := s.Node(piece.Node); node != nil {
			if i := node.find(job.ID, job.AttemptNumber); i >= 0 {
				s.noteWithdrawal(node, i)
				s.release(node, i)
			}
		}
	}
}

// endWorkOfOff ends the adopted tasks of a node that has been declared off, and forgets its work. Nobody else could tell of their end,
// and they would be billed for as long as it stayed off. If the node is heard after all, what still runs is adopted again,
// and billed from the end of its task here.
func (s *State) endWorkOfOff(at site.Time, id site.NodeID) {
	node := s.Node(id)
	if s.Version() < V6 || node == nil || node.Mode == site.Schedule || !node.Off && !node.LockedOut {
		return
	}
	next := *node
	next.Work, next.Unadopted = nil, slices.Clone(node.Unadopted)
	var ends []End
	for _, task := range node.Assignment.Tasks {
		job, status := s.Job(task.Job), wire.TaskStatus{Job: task.Job, Attempt: task.Attempt, State: wire.TaskLost}
		ends = append(ends, End{Node: id, Status: status})
		next.Unadopted = slices.DeleteFunc(next.Unadopted, func(u Unadopted) bool { return u.Gang == job.Gang })
		next.Unadopted = append(next.Unadopted, Unadopted{Gang: job.Gang, Since: node.endOf(at, job, status)})
	}
	if len(node.Work)+len(ends) > 0 {
		s.putNode(node, &next)
	}
	for _, end := range ends {
		s.end(at, end)
	}
}

// indexWork enters a node's declared work, or with sign -1 takes it out.
func (s *State) indexWork(node *Node, sign int) {
	for i := range node.Work {
		if m := (member{node.ID, &node.Work[i]}); sign > 0 {
			s.declared.Set(m)
		} else {
			s.declared.Delete(m)
		}
	}
}

// Shadowed reports whether any of a job's nodes only watches, so that nothing may be done to the job.
func (s *State) Shadowed(job *Job) bool {
	return job.Adopted() && slices.ContainsFunc(job.Placement, func(piece Piece) bool {
		node := s.Node(piece.Node)
		return node != nil && node.Mode == site.Shadow
	})
}

// changeMode readies the unstored copy of a node that has enrolled again in another mode.
// Going into or out of the shadow changes its floor, which is then reserved anew.
func (s *State) changeMode(old, node *Node) *Refusal {
	if (old.Mode == site.Schedule || node.Mode == site.Schedule) && len(old.Assignment.Tasks) > 0 {
		return refuse(Conflict, "node %q still has jobs from its mode %v; put that mode back until they have ended", old.Name, old.Mode)
	}
	if node.Mode == site.Schedule {
		node.Work, node.Unadopted = nil, nil
	}
	if err := s.reserveAnew(old, node); err != nil {
		return refuse(NeverFits, "node %q cannot change to mode %v, in which it may always draw %v: %v", old.Name, node.Mode, node.Hardware.NodeFloor(), err)
	}
	return nil
}
