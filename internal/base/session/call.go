package session

import (
	"strings"
)

// Verb says what a [Call] asks for.
type Verb string

// The verbs. Their text is sent.
const (
	// Launch starts a line for the shell under a name, unless that name has been started, and waits for its exit.
	Launch Verb = "launch"
	// Join waits for the exit of the line that was started under a name.
	Join Verb = "join"
	// AskIdle asks a task whether it has been idle for its job's span. Its exit code is an [Idleness].
	AskIdle Verb = "idle"
	// AskCards asks a task's own agent whether some accelerators have been at rest. Its exit code is an [Idleness].
	AskCards Verb = "cards"
)

// Idleness is the answer to [AskIdle] and [AskCards].
type Idleness int

// The answers. Their numbers are sent.
const (
	Idle        Idleness = iota // nothing works, and nothing but prompts is left
	MayWork                     // something works, or nobody can tell
	IdleProgram                 // nothing works, but some program has yet to finish
)

// Call is what one task of an MPI job asks of another, or of its own agent.
//
// It travels as the command `/bin/sh -c LINE splay-VERB:SUBJECT`, and not in fields of its own. The agents of a site are upgraded
// before its controllers, and a controller refuses a field that it does not know. A supervisor that knows no calls runs
// the line. So only a Launch has the user's line, and a question has one that answers [MayWork].
type Call struct {
	Verb Verb
	// Subject is the name of a Launch or a Join, or the accelerators and the span of an AskCards.
	Subject string
	// Line is for a Launch.
	Line string
}

const callPrefix = "splay-"

// Command returns the [Request.Command] that carries a call.
func (c Call) Command() []string {
	line := "exit 1"
	switch c.Verb {
	case Launch:
		line = c.Line
	case Join:
		line = ""
	case AskIdle, AskCards:
	}
	return []string{"/bin/sh", "-c", line, callPrefix + string(c.Verb) + ":" + c.Subject}
}

// Call returns the call that a request carries, or one with no verb.
func (r *Request) Call() Call {
	const words = 4
	if len(r.Command) != words || r.Command[0] != "/bin/sh" || r.Command[1] != "-c" {
		return Call{}
	}
	text, isCall := strings.CutPrefix(r.Command[3], callPrefix)
	verb, subject, hasSubject := strings.Cut(text, ":")
	if !isCall || !hasSubject {
		return Call{}
	}
	return Call{Verb: Verb(verb), Subject: subject, Line: r.Command[2]}
}
