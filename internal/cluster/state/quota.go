package state

// Quota is what the operator allows a user. A field that is nil is the site's default.
// Where that is nil too, no priority may be over 0, no job may be protected, and accelerators have no limit.
type Quota struct {
	// Accelerators is the most that the user's jobs may hold at once.
	Accelerators *int `cbor:"1,keyasint,omitempty"`
	// Priority and PowerPriority are the highest that the user may ask for.
	Priority      *int32 `cbor:"2,keyasint,omitempty"`
	PowerPriority *int32 `cbor:"3,keyasint,omitempty"`
	// Protected says whether the user may ask for [Spec.Protected].
	Protected *bool `cbor:"260,keyasint,omitempty" since:"3"`
}

// NoQuota is the accelerators of a user who has no limit on them.
const NoQuota = 1<<31 - 1

// SetQuota changes the parts of a user's quota that it sets, or of the default if User is empty.
type SetQuota struct {
	User  string `cbor:"1,keyasint,omitempty"`
	Quota Quota  `cbor:"2,keyasint"`
	// Reset clears the parts that Quota does not set.
	Reset bool `cbor:"3,keyasint,omitempty"`
}

// Allowance is a Quota with the defaults filled in.
type Allowance struct {
	Accelerators            int
	Priority, PowerPriority int32
	Protected               bool
}

func (q Quota) over(under Quota) Quota {
	if q.Accelerators != nil {
		under.Accelerators = q.Accelerators
	}
	if q.Priority != nil {
		under.Priority = q.Priority
	}
	if q.PowerPriority != nil {
		under.PowerPriority = q.PowerPriority
	}
	if q.Protected != nil {
		under.Protected = q.Protected
	}
	return under
}

// Allowance returns what a user is allowed, or the site's default if name is empty.
func (s *State) Allowance(name string) Allowance {
	unset := Quota{new(NoQuota), new(int32), new(int32), new(bool)}
	q := s.User(name).Quota.over(s.head.Quota.over(unset))
	return Allowance{*q.Accelerators, *q.Priority, *q.PowerPriority, *q.Protected}
}

func (c *SetQuota) check() *Refusal {
	if most := c.Quota.Accelerators; most != nil && (*most < 0 || *most > NoQuota) {
		return refuse(Invalid, "gpus: %d is not between 0 and %d", *most, NoQuota)
	}
	for _, priority := range []*int32{c.Quota.Priority, c.Quota.PowerPriority} {
		if priority != nil && (*priority < 0 || *priority > MaxPriority) {
			return refuse(Invalid, "priority: %d is not between 0 and %d", *priority, MaxPriority)
		}
	}
	return checkText("user", c.User, MaxNameBytes)
}

func (s *State) setQuota(c *SetQuota) Result {
	user, known := s.users.Get(c.User)
	quota := &user.Quota
	if c.User == "" {
		quota = &s.head.Quota
	} else if !known && s.users.Len() >= MaxUsers {
		return refused(Full, "the site already has %d users", MaxUsers)
	}
	if c.Reset {
		*quota = Quota{}
	}
	*quota = c.Quota.over(*quota)
	if user.Name = c.User; c.User != "" {
		s.users.Set(c.User, user)
	}
	s.changes.Quotas = true
	s.changes.QuotaOf = c.User
	return Result{}
}

// overQuota refuses a job that its user could never start.
func (s *State) overQuota(spec *Spec) *Refusal {
	if most := s.Allowance(spec.User).Accelerators; spec.Accelerators > most {
		return refuse(NeverFits, "the job needs %d accelerators, and user %q may hold %d; an operator can change that with `splay quota set`",
			spec.Accelerators, spec.User, most)
	}
	return nil
}

// withinQuota reports whether the job's user may hold its accelerators too.
func (s *State) withinQuota(job *Job) bool {
	return job.Accelerators == 0 || s.User(job.User).Accelerators+job.Accelerators <= s.Allowance(job.User).Accelerators
}

// overPriority refuses a priority that the job's user may not take.
func (s *State) overPriority(spec *Spec) *Refusal {
	const advice = "an operator can change that with `splay quota set`"
	switch most := s.Allowance(spec.User); {
	case spec.Priority > most.Priority:
		return refuse(Forbidden, "priority: %d is over the %d that user %q may take; %s", spec.Priority, most.Priority, spec.User, advice)
	case spec.PriorityForWatts() > most.PowerPriority:
		return refuse(Forbidden, "power priority: %d is over the %d that user %q may take; %s", spec.PriorityForWatts(), most.PowerPriority, spec.User, advice)
	case spec.Protected && !most.Protected:
		return refuse(Forbidden, "protected: user %q may not ask for protection; %s", spec.User, advice)
	}
	return nil
}
