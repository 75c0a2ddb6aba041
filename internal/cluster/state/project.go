package state

import (
	"cmp"
	"iter"
	"slices"

	"splay/internal/cluster/guarantee"
	"splay/internal/cluster/signin"
)

// Limits on projects. MaxMemberships bounds the users of all projects together.
const (
	MaxProjects     = 10_000
	MaxProjectUsers = 10_000
	MaxMemberships  = 500_000
	// MaxTokenProjects keeps a token small enough for a request's header.
	MaxTokenProjects = 32
)

// Project is something that jobs are charged to. It is never changed once the State shows it.
type Project struct {
	Name string `cbor:"1,keyasint,omitempty" since:"3"`
	// Users, in order, may charge to it. With Everyone, so may all others.
	Users    []string `cbor:"2,keyasint,omitempty" since:"3"`
	Everyone bool     `cbor:"3,keyasint,omitempty" since:"3"`
	// Guarantee is nil if it has none.
	Guarantee *guarantee.Terms `cbor:"2100,keyasint,omitempty" since:"5"`
}

// Admits reports whether the project exists, and a user may charge to it.
func (p *Project) Admits(user string) bool {
	if p == nil {
		return false
	}
	_, listed := slices.BinarySearch(p.Users, user)
	return listed || p.Everyone
}

// SetProject creates, changes or deletes a project. Jobs that have been submitted keep theirs.
// A user who may no longer charge to it loses it as their default.
type SetProject struct {
	Name     string   `cbor:"1,keyasint"`
	Add      []string `cbor:"2,keyasint,omitempty"`
	Remove   []string `cbor:"3,keyasint,omitempty"`
	Everyone *bool    `cbor:"4,keyasint,omitempty"`
	Delete   bool     `cbor:"5,keyasint,omitempty"`

	Guarantee *SetGuarantee `cbor:"2100,keyasint,omitempty" since:"5"`
}

// SetDefaultProject names the project of a user's jobs that name none. An empty Project is none.
type SetDefaultProject struct {
	User    string `cbor:"1,keyasint"`
	Project string `cbor:"2,keyasint,omitempty"`
}

// Project returns a project, or nil.
func (s *State) Project(name string) *Project {
	project, _ := s.projects.Get(name)
	return project
}

// Projects yields the projects whose names follow after, in order.
func (s *State) Projects(after string) iter.Seq[*Project] { return valuesAfter(s.projects, after) }

func (c *SetProject) check() *Refusal {
	if c.Delete && (len(c.Add)+len(c.Remove) > 0 || c.Everyone != nil || c.Guarantee != nil) {
		return refuse(Invalid, "delete: a project cannot be both deleted and changed")
	}
	removed := slices.Sorted(slices.Values(c.Remove))
	for i, user := range slices.Concat(c.Add, c.Remove) {
		if refusal := checkName("user", user); refusal != nil {
			return refusal
		}
		if _, both := slices.BinarySearch(removed, user); both && i < len(c.Add) {
			return refuse(Invalid, "user: %q is both added and removed", user)
		}
	}
	return first(checkName("project", c.Name), c.Guarantee.check())
}

func (c *SetDefaultProject) check() *Refusal {
	return first(checkName("user", c.User), checkText("project", c.Project, MaxNameBytes))
}

// projectSubject is that of the ticket of an order on a project or a default. It is empty for any other command.
func (c *Command) projectSubject() string {
	switch {
	case c.SetProject != nil:
		return "project " + c.SetProject.Name
	case c.SetDefaultProject != nil:
		return "default project " + c.SetDefaultProject.User
	}
	return ""
}

func (s *State) setProject(c *SetProject) Result {
	old := s.Project(c.Name)
	switch {
	case old == nil && (c.Delete || len(c.Remove) > 0):
		return Result{Refusal: noProject(c.Name)}
	case old == nil && s.projects.Len() >= MaxProjects:
		return refused(Conflict, "the site already has %d projects", MaxProjects)
	case old == nil:
		old = &Project{Name: c.Name}
	case c.Delete:
		s.projects.Delete(c.Name)
		s.memberships -= len(old.Users)
		s.dropDefaults(old)
		if old.Guarantee != nil {
			s.setTerms(c.Name, nil)
		}
		return Result{}
	}
	removed := Project{Users: slices.Sorted(slices.Values(c.Remove))}
	next := *old
	next.Users = slices.DeleteFunc(slices.Concat(old.Users, c.Add), removed.Admits)
	slices.Sort(next.Users)
	next.Users = slices.Compact(next.Users)
	if c.Everyone != nil {
		next.Everyone = *c.Everyone
	}
	if refusal := wouldStay(old, &next, c); refusal != nil && s.version >= V4 {
		return Result{Refusal: refusal}
	}
	if len(next.Users) > MaxProjectUsers || s.memberships+len(next.Users)-len(old.Users) > MaxMemberships {
		return refused(Conflict, "a project may list %d users, and all together %d; open it to everyone instead", MaxProjectUsers, MaxMemberships)
	}
	terms, refusal := c.Guarantee.appliedTo(s, old)
	if refusal != nil {
		return Result{Refusal: refusal}
	}
	next.Guarantee = terms
	s.putProject(&next)
	if len(c.Remove) > 0 || old.Everyone && !next.Everyone {
		s.dropDefaults(old)
	}
	return Result{}
}

// wouldStay refuses a removal after which the user who was meant could still charge to the project.
func wouldStay(old, next *Project, c *SetProject) *Refusal {
	for _, user := range c.Remove {
		if _, listed := slices.BinarySearch(old.Users, user); !listed {
			return refuse(NotFound, "project %s does not list %q, so nothing was changed", old.Name, user)
		}
		if next.Everyone && c.Everyone == nil {
			return refuse(Conflict, "project %s is open to everyone, so %q could still charge to it; say whether it is to stay open, with --everyone", old.Name, user)
		}
	}
	return nil
}

func (s *State) putProject(project *Project) {
	old, replaced := s.projects.Set(project.Name, project)
	if replaced {
		s.memberships -= len(old.Users)
	}
	s.memberships += len(project.Users)
	if project.Guarantee != nil || replaced && old.Guarantee != nil {
		s.setTerms(project.Name, project.Guarantee)
	}
}

// dropDefaults takes a project from the users whose default it is, and who may no longer charge to it.
// One who is a member only by a token keeps it while the project exists.
func (s *State) dropDefaults(was *Project) {
	project := s.Project(was.Name)
	var barred []User
	for user := range s.Users("") {
		byToken := s.version >= V6 && project != nil && !was.Admits(user.Name)
		if user.Project == was.Name && !project.Admits(user.Name) && !byToken {
			barred = append(barred, user)
		}
	}
	s.changes.lostDefaults = barred
	for _, user := range barred {
		user.Project = ""
		s.users.Set(user.Name, user)
	}
}

func (s *State) setDefaultProject(c *SetDefaultProject) Result {
	if refusal := s.mayCharge(c.User, c.Project); refusal != nil && !s.mayJoinByToken(c.User, c.Project) {
		return Result{Refusal: refusal}
	}
	user, known := s.users.Get(c.User)
	switch {
	case user.Project == c.Project:
		return Result{Duplicate: true}
	case !known && s.users.Len() >= MaxUsers:
		return refused(Full, "the site already has %d users", MaxUsers)
	}
	user.Name, user.Project = c.User, c.Project
	s.users.Set(c.User, user)
	return Result{}
}

// mayJoinByToken reports whether a project exists, and one of a user's tokens or of the provider's groups names it.
// Which groups a person is in is not known until they sign in.
func (s *State) mayJoinByToken(user, name string) bool {
	if s.version < V6 || s.Project(name) == nil {
		return false
	}
	for token := range s.Tokens("") {
		if token.Name == user && !token.Revoked && slices.Contains(token.Projects, name) {
			return true
		}
	}
	gives := func(group signin.Group) bool { return slices.Contains(group.Projects, name) }
	return s.head.Provider != nil && slices.ContainsFunc(s.head.Provider.Groups, gives)
}

// projectToCharge returns the project that a submission names, or else its user's default, or else its token's only project.
func (s *State) projectToCharge(by string, c *Submit) string {
	user := c.Spec.User
	preferred := s.User(user).Project
	if s.version < V6 {
		if s.Project(c.MemberOf) == nil {
			return cmp.Or(c.Spec.Project, preferred)
		}
		return cmp.Or(c.Spec.Project, preferred, c.MemberOf)
	}
	// A default that rests on a token counts only with such a token, so it ends when its user leaves the group.
	member := s.Project(preferred).Admits(user) || slices.Contains(c.TokenProjects, preferred)
	if !member && by == user { // An operator who submits for somebody has none of their tokens.
		preferred = ""
	}
	// The token's project is charged even if nobody has created it, as another scheduler's accounts are.
	return cmp.Or(c.Spec.Project, preferred, c.MemberOf)
}

// mayCharge refuses a project that a user may not charge to. Anyone may charge to none.
func (s *State) mayCharge(user, name string) *Refusal {
	switch project := s.Project(name); {
	case name == "":
	case project == nil:
		return noProject(name)
	case !project.Admits(user):
		return refuse(Forbidden, "project: user %q may not charge to %q; an operator can change that with `splay projects set`", user, name)
	}
	return nil
}

// mayChargeAs is mayCharge for a user whose token makes them a member of a project.
func (s *State) mayChargeAs(user, memberOf, name string) *Refusal {
	if name == memberOf && s.Project(name) != nil {
		return nil
	}
	return s.mayCharge(user, name)
}

// checkTokenProjects refuses a list of projects that a token could not carry.
func checkTokenProjects(names []string) *Refusal {
	if len(names) > MaxTokenProjects {
		return refuse(Invalid, "projects: a token may name %d, and this one names %d", MaxTokenProjects, len(names))
	}
	for _, name := range names {
		if refusal := checkName("project", name); refusal != nil {
			return refusal
		}
	}
	return nil
}

func noProject(name string) *Refusal {
	return refuse(NotFound, "there is no project %q; see `splay projects`", name)
}
