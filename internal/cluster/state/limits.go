package state

import (
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// Stated limits. The applier enforces them, so changing one changes how a log
// replays: it needs a new field, such as [Command.Roomy].
const (
	MaxNameBytes = 128      // names, users, keys and ids
	MaxTextBytes = 1024     // reasons and addresses
	MaxSpecBytes = 64 << 10 // a job's command, environment, directory and labels together
	MaxPriority  = 1000     // and its negative
	MaxRetries   = 100
	// A job is requeued after MaxLosses different nodes have died under it, and after MaxRepeatedLosses deaths in all.
	MaxLosses         = 5
	MaxRepeatedLosses = 20
	MaxEvents         = 16
	// MaxArray is the most jobs in one array, and MaxArrayBytes the most that their specs take together.
	MaxArray      = 5000
	MaxArrayBytes = 4 << 20
	// MaxGrace bounds how long a job can keep its accelerators once it is told to stop.
	MaxGrace = 30 * time.Minute
	// MinRequeueAfter outlasts an election, which a task would otherwise take for its own isolation.
	MinRequeueAfter = 10 * time.Second
	// The kernel takes no smaller limits on a task.
	MinMilliCPUs   = 10
	MinMemoryBytes = 1 << 20

	MaxQueued     = 1_000_000
	MaxUserQueued = 800_000
	// MaxActiveBytes bounds the specs of the queued and running jobs together.
	MaxActiveBytes = 512 << 20

	// The latest KeepRecords finished jobs are kept whole, as far as their specs
	// fit KeepRecordBytes. The KeepOutcomes before them are Trimmed; older ones
	// are forgotten, but for KeepJobKeys of their idempotency keys.
	KeepRecords     = 50_000
	KeepRecordBytes = 256 << 20
	KeepOutcomes    = 200_000
	KeepJobKeys     = 250_000
	// Up to format 3 the oldest records of any user were trimmed, until the rest fitted this.
	keepRecordBytesFormat3 = 64 << 20

	MaxNodes       = 250_000
	MaxFeeders     = lease.MaxFeeders
	MaxUsers       = 100_000
	MaxTokens      = 100_000
	KeepCapChanges = 1000
	// KeepCapKeys is how many keys of older changes of a cap are remembered, at 8 bytes each.
	KeepCapKeys = 1_000_000

	// NoCap stands for the cap of a site that has not been given one. Every real cap is lower.
	NoCap = lease.NoCap
)

// Check refuses a command that is wrong whatever the State. Apply does so too;
// checking first keeps such a command out of the log.
func (c *Command) Check() *Refusal {
	var own *Refusal
	switch {
	case c.Submit != nil:
		own = first(c.Submit.Spec.check(), c.Submit.Spec.checkDependencies(), c.Submit.checkArray(), checkText("key", c.Submit.Key, MaxNameBytes))
	case c.Hold != nil:
		own = c.Hold.check()
	case c.Pulled != nil:
		own = c.Pulled.check()
	case c.SetSecret != nil:
		own = c.SetSecret.check()
	case c.SetProject != nil:
		own = c.SetProject.check()
	case c.SetDefaultProject != nil:
		own = c.SetDefaultProject.check()
	case c.SetQuota != nil:
		own = c.SetQuota.check()
	case c.Enrol != nil:
		own = c.Enrol.check()
	case c.Adopt != nil:
		own = c.Adopt.check()
	case c.Drain != nil:
		own = checkText("reason", c.Drain.Reason, MaxTextBytes)
	case c.SetCap != nil:
		own = c.SetCap.check()
	case c.Curtail != nil:
		own = c.Curtail.check()
	case c.SetOutageCap != nil:
		if watts := c.SetOutageCap.Watts; watts < 0 || watts >= NoCap {
			own = refuse(Invalid, "outage cap: %v is not between 0 and 10 TW", watts)
		}
	case c.SetLeast != nil:
		own = c.SetLeast.check()
	case c.SetAllocator != nil:
		own = c.SetAllocator.check()
	case c.SetSwing != nil:
		own = c.SetSwing.checkContract()
		if budget := c.SetSwing.Budget; budget != nil && (*budget < 0 || *budget >= NoCap) {
			own = refuse(Invalid, "swing: %v is not between 0 and 10 TW", *budget)
		}
	case c.IssueToken != nil:
		t := c.IssueToken
		own = first(checkName("id", t.ID), checkName("role", t.Role), checkText("name", t.Name, MaxNameBytes), checkTokenProjects(t.Projects), checkSession(t.Session))
	case c.SetProvider != nil:
		own = c.SetProvider.check()
	case c.FreeNames != nil:
		own = c.FreeNames.check()
	case c.RenewSignIn != nil:
		own = c.RenewSignIn.check()
	case c.RevokeToken != nil:
		own = checkName("id", c.RevokeToken.ID)
	}
	return first(own, checkText("by", c.By, MaxTextBytes))
}

// CheckNew is [Command.Check] for a command that has yet to be proposed. It also refuses text that the applier would refuse
// or cut only after it had entered the log. Check cannot, since the applier must treat a released command as its release did.
func (c *Command) CheckNew() *Refusal {
	var own *Refusal
	switch {
	case c.UpdateJob != nil && c.UpdateJob.Project != nil:
		own = first(checkText("project", *c.UpdateJob.Project, MaxNameBytes), checkText("project", c.UpdateJob.MemberOf, MaxNameBytes))
	case c.UpdateJob != nil:
		own = checkText("project", c.UpdateJob.MemberOf, MaxNameBytes)
	case c.OpenSession != nil:
		own = checkText("session", c.OpenSession.What, MaxNameBytes)
	case c.Progress != nil && len(c.Progress.PrologFault)+len(c.Progress.EpilogFault) > MaxSpecBytes:
		own = refuse(Invalid, "fault: is over %d bytes long", MaxSpecBytes)
	}
	return first(c.Check(), own)
}

func (s *Spec) check() *Refusal {
	switch {
	case s.Accelerators == 0 && !s.Reserves:
		return refuse(Invalid, "accelerators: a job needs at least 1 until every controller has been upgraded")
	case s.Accelerators < 0:
		return refuse(Invalid, "accelerators: %d is negative", s.Accelerators)
	case s.Priority < -MaxPriority || s.Priority > MaxPriority:
		return refuse(Invalid, "priority: %d is not between %d and %d", s.Priority, -MaxPriority, MaxPriority)
	case s.Retries < 0 || s.Retries > MaxRetries:
		return refuse(Invalid, "retries: %d is not between 0 and %d", s.Retries, MaxRetries)
	case s.TimeLimit < 0:
		return refuse(Invalid, "time limit: %v is negative", s.TimeLimit)
	case s.bytes() > MaxSpecBytes:
		return refuse(Invalid, "command, env, dir and labels: %d bytes together; the limit is %d", s.bytes(), MaxSpecBytes)
	case len(s.Command) > 0 && s.Command[0] == "":
		return refuse(Invalid, "command: the program's name is empty")
	case !passable(s.Dir):
		return refuse(Invalid, "dir: must be UTF-8 without a NUL")
	case !passable(s.Log):
		return refuse(Invalid, "log: must be UTF-8 without a NUL")
	}
	if _, err := (site.LogName{}).Expand(s.Log); err != nil {
		return refuse(Invalid, "log: %v", err)
	}
	for i, word := range s.Command {
		if !passable(word) {
			return refuse(Invalid, "command: word %d must be UTF-8 without a NUL", i+1)
		}
	}
	return first(checkText("name", s.Name, MaxNameBytes), checkName("user", s.User), checkText("project", s.Project, MaxNameBytes),
		checkPairs("env", s.Env), checkPairs("labels", s.Labels), s.checkShape(), s.checkPolicy(), s.checkNotice(), s.checkLists(), s.checkTopology(),
		s.checkImage(), s.checkSecrets(), s.checkMPI(), s.checkSpares())
}

func (s *Spec) checkShape() *Refusal {
	switch {
	case s.Shape > Split:
		return refuse(Invalid, "shape: %d is none that this release knows", s.Shape)
	case s.Accelerators == 0 && s.Shape != Even:
		return refuse(Invalid, "split: the job has no accelerators to split")
	case !MaxResources.Covers(s.Request()):
		return refuse(Invalid, "cpus and memory: no node can have over %v", MaxResources)
	case s.Nodes < 0 || s.Nodes > s.Accelerators && s.Accelerators > 0:
		return refuse(Invalid, "nodes: %d is not between 1 and the job's %d accelerators, which are counted over all its nodes", s.Nodes, s.Accelerators)
	case s.Nodes > 0 && s.Shape != Even:
		return refuse(Invalid, "nodes: a job that may be split takes any number of nodes")
	case s.Model != "" && len(words(s.Model)) == 0:
		return refuse(Invalid, "model: %.64q has no letter or digit", s.Model)
	case s.MilliCPUs != 0 && s.MilliCPUs < MinMilliCPUs:
		return refuse(Invalid, "cpus: %g is under %g", float64(s.MilliCPUs)/1000, MinMilliCPUs/1000.0)
	case s.MemoryBytes != 0 && s.MemoryBytes < MinMemoryBytes:
		return refuse(Invalid, "memory: %d bytes is under 1 MiB", s.MemoryBytes)
	}
	return checkText("model", s.Model, MaxNameBytes)
}

func (s *Spec) checkPolicy() *Refusal {
	switch power := s.PriorityForWatts(); {
	case power < -MaxPriority || power > MaxPriority:
		return refuse(Invalid, "power priority: %d is not between %d and %d", power, -MaxPriority, MaxPriority)
	case s.Protected && s.Preemptible:
		return refuse(Invalid, "protected: a job cannot be both protected and preemptible")
	case s.PowerLevel < 0 || s.PowerLevel > MaxPowerLevel:
		return refuse(Invalid, "power level: %v is not between 0 and %v for each accelerator", s.PowerLevel, MaxPowerLevel)
	case s.PowerLevel > 0 && !s.Protected:
		return refuse(Invalid, "power level: only a protected job can state one")
	case s.Grace < 0 || s.Grace > MaxGrace:
		return refuse(Invalid, "grace: %v is not between 0 and %v", s.Grace, MaxGrace)
	case s.TimeLimit > 0 && s.Grace >= s.TimeLimit:
		return refuse(Invalid, "grace: %v is part of the time limit of %v, and so must be shorter", s.Grace, s.TimeLimit)
	case s.RequeueAfter != 0 && s.RequeueAfter < MinRequeueAfter:
		return refuse(Invalid, "requeue after: %v is under %v", s.RequeueAfter, MinRequeueAfter)
	}
	return nil
}

func (c *Submit) checkArray() *Refusal {
	switch {
	case c.Spec.ArrayLimit < 0 || c.Spec.ArrayLimit > 0 && len(c.Array) == 0:
		return refuse(Invalid, "array: a limit of %d needs an array, and must be over 0", c.Spec.ArrayLimit)
	case len(c.Array) > MaxArray:
		return refuse(Invalid, "array: has %d jobs; the limit is %d", len(c.Array), MaxArray)
	case c.Bytes() > MaxArrayBytes:
		return refuse(Invalid, "array: its jobs' commands, env, dir and labels take %d KiB together; the limit is %d KiB", c.Bytes()>>10, MaxArrayBytes>>10)
	}
	for i := 1; i < len(c.Array); i++ {
		if c.Array[i] <= c.Array[i-1] {
			return refuse(Invalid, "array: the indexes must rise, and %d follows %d", c.Array[i], c.Array[i-1])
		}
	}
	return nil
}

// bytes is about the memory that the parts of a spec with no fixed size take.
func (s *Spec) bytes() int {
	const header = 16
	n := len(s.Dir) + len(s.Log) + len(s.Image) + len(s.NodeList) + len(s.Exclude) + 2*header*len(s.After)
	for _, words := range [][]string{s.Command, s.Mounts, s.Secrets} {
		for _, word := range words {
			n += header + len(word)
		}
	}
	for _, pairs := range []map[string]string{s.Env, s.Labels} {
		for name, value := range pairs {
			n += 2*header + len(name) + len(value)
		}
	}
	return n
}

func (n *NodeSpec) check() *Refusal {
	h := &n.Hardware
	switch {
	case n.Feeder >= MaxFeeders:
		return refuse(Invalid, "feeder: %d is not under %d", n.Feeder, MaxFeeders)
	case h.Accelerators < 1 || h.Accelerators > site.MaxAccelerators:
		return refuse(Invalid, "accelerators: %d is not between 1 and %d", h.Accelerators, site.MaxAccelerators)
	case h.Floor < 0 || h.Peak < max(h.Floor, 1) || h.Peak > 1e6:
		return refuse(Invalid, "peak and floor: need 0 ≤ floor ≤ peak ≤ 1 MW, not %v and %v", h.Floor, h.Peak)
	case n.Ungoverned < 0 || n.Ungoverned > 1e6:
		return refuse(Invalid, "ungoverned peak: %v is not between 0 and 1 MW", n.Ungoverned)
	case h.Base < 0 || h.Base > 1e7 || h.Idle < 0:
		return refuse(Invalid, "base and idle: %v and %v are out of range", h.Base, h.Idle)
	case h.NodeIdle != 0 && h.NodeIdle < site.Watts(h.Accelerators)*h.Idle:
		return refuse(Invalid, "node idle: %v is less than its %d idle accelerators alone draw, at %v each", h.NodeIdle, h.Accelerators, h.Idle)
	case !(h.Overshoot >= 0 && h.Overshoot <= 10):
		return refuse(Invalid, "overshoot: %v is not between 0 and 10", h.Overshoot)
	case h.Actuation < 0 || h.SensorLag < 0 || h.SensorAverage < 0 || !(h.SensorNoise >= 0):
		return refuse(Invalid, "actuation and the sensor's lag, average and noise: none may be negative")
	case !(h.SensorError >= 0 && h.SensorError < 1):
		return refuse(Invalid, "sensor error: %v is not from 0 to under 1", h.SensorError)
	case n.Mode > site.Shadow:
		return refuse(Invalid, "mode: %d is not known", uint8(n.Mode))
	case n.Mode == site.Shadow && h.Floor != h.Peak:
		return refuse(Invalid, "floor: a node in the shadow sets no limit, so its floor must be its peak")
	case int(n.Foreign) > h.Accelerators:
		return refuse(Invalid, "foreign_gpus: the node has only %d accelerators", h.Accelerators)
	case n.OutOfService>>h.Accelerators != 0:
		return refuse(Invalid, "out of service: the node has only %d accelerators", h.Accelerators)
	}
	return first(checkName("name", n.Name), checkText("address", n.Address, MaxTextBytes), checkText("proof", n.Proof, MaxNameBytes),
		checkText("model", n.Model, MaxNameBytes), n.Resources.check())
}

func (c *SetCap) check() *Refusal {
	switch {
	case c.Watts < 0 || c.Watts >= NoCap || c.Watts == 0 && c.Feeder == nil:
		return refuse(Invalid, "cap: %v is not between 1 W and 10 TW", c.Watts)
	case c.Feeder != nil && *c.Feeder >= MaxFeeders:
		return refuse(Invalid, "feeder: %d is not under %d", *c.Feeder, MaxFeeders)
	case c.Watts == 0 && c.Surge.Rated():
		return refuse(Invalid, "surge: a rating needs a cap to apply to")
	}
	if err := c.Surge.Check(); err != nil {
		return refuse(Invalid, "surge: %v", err)
	}
	return first(checkText("reason", c.Reason, MaxTextBytes), checkText("key", c.Key, MaxNameBytes))
}

func checkName(field, name string) *Refusal {
	if name == "" {
		return refuse(Invalid, "%s: is empty", field)
	}
	return checkText(field, name, MaxNameBytes)
}

// checkText accepts one line of text that is safe to print on a terminal.
func checkText(field, text string, limit int) *Refusal {
	switch {
	case len(text) > limit:
		return refuse(Invalid, "%s: is %d bytes long; the limit is %d", field, len(text), limit)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
		return refuse(Invalid, "%s: must be UTF-8 without control characters", field)
	}
	return nil
}

func checkPairs(field string, pairs map[string]string) *Refusal {
	// The least bad name is reported, so that the answer does not depend on map order.
	bad, found := "", false
	for name, value := range pairs {
		wrong := name == "" || strings.Contains(name, "=") || !passable(name) || !passable(value)
		if wrong && (!found || name < bad) {
			bad, found = name, true
		}
	}
	if found {
		return refuse(Invalid, "%s: %.64q needs a name without \"=\", and both it and its value must be UTF-8 without a NUL", field, bad)
	}
	return nil
}

// passable reports whether text can be handed to a process, and to a client.
func passable(text string) bool { return utf8.ValidString(text) && !strings.ContainsRune(text, 0) }

func first(refusals ...*Refusal) *Refusal {
	for _, r := range refusals {
		if r != nil {
			return r
		}
	}
	return nil
}
