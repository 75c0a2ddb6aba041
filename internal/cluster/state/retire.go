package state

import (
	"cmp"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
)

// recordShare is a finished job's equal part of KeepRecordBytes. A record within it is never trimmed before its turn.
const recordShare = KeepRecordBytes / KeepRecords

// bytes is about the memory that trimming a finished job frees.
func (j *Job) bytes() int {
	return j.Spec.bytes() + 16*len(j.Placement) + 16*len(j.Missed) + 24*len(j.Earlier) + 4*countNodes(j.Earlier) + pastAttemptBytes*len(j.Past.Attempts)
}

// bulk is the size of one record that is over recordShare, or with no job that of all such records of a user.
type bulk struct {
	user  string
	bytes int
	job   site.JobID
}

// bulkyRecords finds the largest record of the user whose records over recordShare take the most.
type bulkyRecords struct {
	records, heaviest *btree.BTreeG[bulk]
	totals            *btree.Map[string, int]
}

func newBulkyRecords() bulkyRecords {
	byUser := func(a, b bulk) bool {
		return cmp.Or(cmp.Compare(a.user, b.user), cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.job, b.job)) < 0
	}
	byBytes := func(a, b bulk) bool { return cmp.Or(cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.user, b.user)) < 0 }
	options := btree.Options{NoLocks: true}
	return bulkyRecords{btree.NewBTreeGOptions(byUser, options), btree.NewBTreeGOptions(byBytes, options), new(btree.Map[string, int])}
}

func (b bulkyRecords) clone() bulkyRecords {
	return bulkyRecords{b.records.Copy(), b.heaviest.Copy(), b.totals.Copy()}
}

func (b bulkyRecords) count(record bulk, sign int) {
	if sign > 0 {
		b.records.Set(record)
	} else {
		b.records.Delete(record)
	}
	total, _ := b.totals.Delete(record.user)
	b.heaviest.Delete(bulk{user: record.user, bytes: total})
	total += sign * record.bytes
	if total > 0 {
		b.totals.Set(record.user, total)
		b.heaviest.Set(bulk{user: record.user, bytes: total})
	}
}

func (b bulkyRecords) first() (job site.JobID) {
	heaviest, _ := b.heaviest.Min()
	b.records.Ascend(heaviest, func(record bulk) bool {
		job = record.job
		return false
	})
	return job
}

// countRecord counts the size of a finished job, or with sign -1 takes it back.
func (s *State) countRecord(job *Job, sign int) {
	bytes := job.bytes()
	s.recordBytes += sign * bytes
	if bytes > recordShare {
		s.bulky.count(bulk{job.User, bytes, job.ID}, sign)
	}
}

// retire trims and forgets the jobs that finished longest ago. If the rest take too much, some of them are over their share.
func (s *State) retire() {
	for s.head.Finishes-s.head.Trimmed > KeepRecords || s.version < V4 && s.recordBytes > keepRecordBytesFormat3 {
		s.head.Trimmed++
		id, _ := s.finished.Get(s.head.Trimmed)
		s.trim(id, 0)
	}
	for s.recordBytes > KeepRecordBytes {
		s.trim(s.bulky.first(), recordShare)
	}
	for forgotten := 0; s.finished.Len() > KeepRecords+KeepOutcomes && !s.Ripe() && s.mayForget(forgotten); forgotten++ {
		_, id, _ := s.finished.Min()
		job, _ := s.jobs.Delete(id)
		s.indexJob(job, -1)
		s.forgetKey(job)
	}
}

// forgetAtOnce is how many more outcomes a command forgets than it can have added.
const forgetAtOnce = 32

// mayForget reports whether a command that has forgotten so many outcomes may go on. None is forgotten while
// a dependency is ripe, so hundreds of thousands can fall due together. Up to format 5 they all went at once.
func (s *State) mayForget(forgotten int) bool {
	return s.version < V6 || forgotten < len(s.changes.Jobs)+forgetAtOnce
}

// trim leaves a finished job its outcome. It also leaves its nodes, by which its output is found, if they fit in so many bytes.
func (s *State) trim(id site.JobID, room int) {
	job := *s.Job(id)
	s.countRecord(&job, -1)
	job.Command, job.Env, job.Dir, job.Labels, job.Events = nil, nil, "", nil, nil
	job.Log, job.NodeList, job.Exclude = "", "", ""
	job.Image, job.ImageDigest, job.Mounts, job.Secrets = "", "", nil, nil
	job.After, job.Lags, job.Trimmed = nil, nil, true
	job.Past = Past{}
	if job.bytes() > room {
		job.Placement, job.Earlier, job.Missed = nil, nil, nil
	}
	if room == 0 && job.Metering.GapMS() == 0 { // no late bill can move a gap
		job.Billing = Billing{}
	}
	s.countRecord(&job, +1)
	s.jobs.Set(id, &job)
}
