package events

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"splay/internal/base/site"
)

// A sentence names this many nodes and changes, and counts the rest.
const (
	nodesInText   = 4
	changesInText = 8
)

// Text makes a sentence of the event. names are those of the first of its Nodes.
func (e *Event) Text(names []string) string {
	text := e.sentence(names)
	if !e.Kind.has(impersonal) {
		text = e.actor() + " " + text
	}
	if detail := cmp.Or(e.cause(names), e.changes()); detail != "" {
		text += ": " + detail
	}
	if e.Reason != "" {
		text += " (" + e.Reason + ")"
	}
	return text
}

// sentence fills in the parts in braces of the kind's sentence.
func (e *Event) sentence(names []string) string {
	var text strings.Builder
	for piece := range strings.SplitSeq(kinds[e.Kind].sentence, "}") {
		words, part, found := strings.Cut(piece, "{")
		text.WriteString(words)
		if found {
			text.WriteString(e.phrase(part, names))
		}
	}
	return text.String()
}

func (e *Event) actor() string {
	switch {
	case e.By == Withheld:
		return "somebody"
	case e.Kind == JobSubmitted:
		return cmp.Or(e.By, e.User)
	}
	return cmp.Or(e.By, "splay")
}

func (e *Event) phrase(part string, names []string) string {
	switch part {
	case "subject":
		return e.Subject
	case "user":
		return cmp.Or(e.User, "no name")
	case "count":
		return strconv.FormatUint(e.Count, 10)
	case "attempt":
		return strconv.Itoa(int(e.Attempt))
	case "gpus":
		return fmt.Sprint(e.Count, " ", plural("accelerator", int(e.Count)))
	case "span":
		return e.At.Sub(e.Since).Round(10 * time.Millisecond).String()
	case "nodes":
		return e.nodes(names)
	case "first":
		return either(len(e.Nodes) == 0, "", fmt.Sprintf(", and rank %d on %s stopped first", e.Count, e.nodes(names)))
	case "cards":
		return e.cards()
	case "job":
		return e.jobs()
	case "cap":
		return either(e.Subject == "", "the site's cap", "the cap of feeder "+e.Subject)
	case "quota":
		return either(e.User == "", "the default quota", "the quota of "+e.User)
	case "membership":
		return e.membership()
	}
	panic("a kind's sentence has the unknown part " + part)
}

func (e *Event) nodes(names []string) string {
	if len(names) == 0 {
		return "a node"
	}
	return plural("node", len(e.Nodes)) + " " + some(names[:min(len(names), nodesInText)], len(e.Nodes))
}

func (e *Event) cards() string {
	var numbers []string
	for slot := range e.Cards.All {
		numbers = append(numbers, strconv.Itoa(slot))
	}
	return plural("accelerator", len(numbers)) + " " + strings.Join(numbers, ", ")
}

func (e *Event) jobs() string {
	text := either(e.LastJob == 0, fmt.Sprintf("job %d", e.Job), fmt.Sprintf("jobs %d-%d", e.Job, e.LastJob))
	if e.Subject != "" {
		text += " " + strconv.Quote(e.Subject)
	}
	if e.Kind.has(impersonal) || e.actor() != e.User {
		text += " of " + e.User
	}
	return text
}

// membership tells from the change of a server's address what was done to it.
func (e *Event) membership() string {
	for _, c := range e.Changes {
		if c.Old == "" || c.New == "" {
			return either(c.Old == "", "added", "removed")
		}
	}
	return "moved"
}

func (e *Event) cause(names []string) string {
	switch e.Cause {
	case Exited:
		return fmt.Sprintf("it exited with code %d on %s", e.ExitCode, e.nodes(names))
	case NodeLost:
		return "it lost its task on " + e.nodes(names)
	case NodeGaveUp:
		return "a node could not start its task, or stopped it"
	case Preempted:
		return "it was preempted"
	case Shed:
		return "it was shed to cut the draw"
	case TimeLimit:
		return "it reached its time limit"
	case Hung:
		return "it hung"
	case Requeued:
		return "it was requeued by hand"
	case Misfit:
		return "it no longer fits the site or its quota"
	case Dependency:
		return "a job that it waited for did not end as it had to"
	}
	return ""
}

func (c Cause) String() string {
	return [...]string{"", "exited", "node_lost", "node_gave_up", "preempted", "shed", "time_limit", "misfit", "dependency", "hung", "requeued"}[c]
}

func (e *Event) changes() string {
	var parts []string
	of := ""
	for _, c := range e.Changes[:min(len(e.Changes), changesInText)] {
		name := strings.ReplaceAll(strings.TrimSuffix(strings.TrimSuffix(c.Field, "_w"), "_s"), "_", " ")
		if c.Of != of {
			name = strings.TrimSpace(c.Of + " " + name)
		}
		of = c.Of
		parts = append(parts, either(c.Old == "", name+" "+c.show(c.New), name+" from "+c.show(c.Old)+" to "+c.show(c.New)))
	}
	return some(parts, len(e.Changes)+e.Omitted)
}

// show gives one of the change's values its unit.
func (c *Change) show(value string) string {
	watts, err := strconv.ParseInt(value, 10, 64)
	switch {
	case value == "":
		return "none"
	case strings.HasSuffix(c.Field, "_w") && err == nil:
		return site.Watts(watts).String()
	case strings.HasSuffix(c.Field, "_s"):
		return value + " s"
	}
	return value
}

// some lists the first few of so many things.
func some(first []string, all int) string {
	return strings.Join(first, ", ") + either(all > len(first), fmt.Sprintf(" and %d more", all-len(first)), "")
}

func plural(noun string, count int) string { return either(count == 1, noun, noun+"s") }

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}
