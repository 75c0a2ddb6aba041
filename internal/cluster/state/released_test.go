package state

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// transcript is a log, and what a release made of it.
type transcript struct {
	First    []byte   // the snapshot that it starts from
	Commands [][]byte // as the log stores them
	Sums     [][]byte // of the snapshot after each
}

func checksumOf(s *State) []byte {
	snapshot := s.Encode()
	return snapshot[len(snapshot)-crc32.Size:]
}

// During an upgrade, old and new controllers apply one log, and each may send the others its snapshot. And a disk
// holds entries, which every later release must apply as their own release did. So each format has a file, which
// its release wrote with -write, and which is never written again: c5e4e74 that of format 1, 064e19d that of 2,
// 18f9e967 that of 3, 8071972e that of 4, and d0e2b04d that of 5. The last three also have logs that their tests and fault searches applied.
func TestEveryReleasesLogGivesTheSameStates(t *testing.T) {
	file := func(v Version) string { return fmt.Sprintf("testdata/released%d.log.gz", v) }
	if *write {
		var packed bytes.Buffer
		packer := must(gzip.NewWriterLevel(&packed, gzip.BestCompression))
		must(packer.Write(must(encoding.Marshal(transcribe(t)))))
		must(0, packer.Close())
		must(0, os.WriteFile(file(Newest), packed.Bytes(), 0o600))
	}
	for v := V1; v < Newest; v++ {
		packed := must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(file(v))))))
		var transcripts []transcript
		must(0, decoding.Unmarshal(must(io.ReadAll(packed)), &transcripts))
		if len(transcripts) == 0 {
			t.Errorf("the file of format %d holds no log", v)
		}
		for n, released := range transcripts {
			s := must(Decode(released.First))
			for i, data := range released.Commands {
				s.Apply(must(DecodeCommand(data)))
				if !bytes.Equal(checksumOf(s), released.Sums[i]) {
					t.Fatalf("format %d, log %d: entry %d leaves another state than it did in its release; give the change a new command:\n%s",
						v, n, i, must(cbor.Diagnose(data[1:])))
				}
			}
		}
	}
}

func transcribe(t *testing.T) (transcripts []transcript) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1))
		r := newRig(t, 8)
		out := transcript{First: r.Encode()}
		for range 700 {
			r.now = r.now.Add(time.Duration(random.IntN(20)) * time.Second)
			r.try(format2Command(random, r))
			out.Commands, out.Sums = append(out.Commands, r.log[len(r.log)-1]), append(out.Sums, checksumOf(r.State))
		}
		transcripts = append(transcripts, out)
	}
	return transcripts
}

// richCommand is like randomCommand, and also uses every option of a job, and the commands that it leaves out.
func richCommand(random *rand.Rand, r *rig) Command {
	one := func(n int) bool { return random.IntN(n) == 0 }
	c := randomCommand(random, r.State)
	if c.Submit != nil {
		spec := &c.Submit.Spec
		spec.Shape, spec.Priority, spec.Preemptible = Shape(random.IntN(3)), random.Int32N(2), one(2)
		spec.Grace, spec.RequeueAfter = time.Duration(random.IntN(2))*5*time.Second, time.Duration(random.IntN(2))*time.Minute
		if one(3) {
			spec.PowerPriority, spec.MilliCPUs, spec.MemoryBytes = new(random.Int32N(2)), 1000, 1<<30
		}
		if one(6) {
			c.Submit.Array = []uint32{0, 2}
		}
	}
	if len(c.Ends) > 0 && one(6) {
		c.Ends[0].Status.State = wire.TaskUnfit
	}
	node := r.Node(r.head.LastNode - site.NodeID(random.IntN(8)))
	if node == nil || !one(3) {
		return c
	}
	task, newest := wire.Task{Job: r.head.LastJob}, r.head.LastJob-site.JobID(random.IntN(3))
	if tasks := node.Assignment.Tasks; len(tasks) > 0 {
		task = tasks[random.IntN(len(tasks))]
	}
	again := node.NodeSpec
	again.Model, again.OutOfService, again.Hardware.SensorError = "H100", site.Slots(random.IntN(4)/3), 0.05
	surge := []site.Surge{{}, {Ratio: 1.25, Duration: time.Second}}[random.IntN(2)]
	feeder := r.Book().Feeders[node.Feeder]
	gang := found(fmt.Sprint("g", random.IntN(3)), 0xf<<(4*random.IntN(2)), 1+random.IntN(2))
	options := []Command{
		{Cancel: &Cancel{Job: task.Job, Linger: true}},
		{Cancels: []Cancel{{Job: task.Job, Linger: one(2)}, {Job: task.Job}, {Job: newest}}},
		{Stops: []site.JobID{task.Job}},
		{Overruns: []Overrun{{Job: task.Job, Attempt: task.Attempt}}},
		{Preemptions: []Preemption{{Job: task.Job, Attempt: task.Attempt, For: newest}}},
		{Preemptions: []Preemption{{Job: task.Job, Attempt: task.Attempt, For: r.head.LastJob}}},
		{Abandons: []Abandon{{Job: task.Job, Attempt: task.Attempt, Node: node.ID}}},
		{Asides: []SetAside{{Node: node.ID, Reason: "fails jobs"}}},
		{Returns: []site.NodeID{node.ID, node.ID - 1, node.ID - 2, node.ID + 1}},
		{Misfits: []site.JobID{newest}, Skip: time.Minute},
		{SetQuota: &SetQuota{User: []string{"", "0", "1"}[random.IntN(3)], Quota: Quota{Accelerators: new(8 << random.IntN(3))}, Reset: one(2)}},
		{SetCap: &SetCap{Watts: 90_000, Feeder: &node.Feeder, Surge: surge, Key: fmt.Sprint(random.IntN(9))}},
		{SetSwing: &SetSwing{Budget: new(site.Watts(random.IntN(9000))), Ballast: new(one(2))}},
		{SetAllocator: &Allocator{ID: 101, Address: []string{"", "a:1"}[random.IntN(2)]}},
		{Recounts: []lease.Change{{Step: lease.Open, Feeder: node.Feeder, Epoch: feeder.Epoch + 1, Share: 1000}}},
		{Recounts: []lease.Change{{Step: lease.Close, Feeder: node.Feeder, Epoch: feeder.Epoch}, {Step: lease.Done, Feeder: node.Feeder, Epoch: feeder.Epoch}}},
		{Enrol: &again},
		r.inMode(node.ID, site.Mode(max(0, random.IntN(6)-3))),
	}
	if node.Mode != site.Schedule && one(2) {
		return Command{Adopt: &Adopt{Node: node.ID, Work: []Work{gang}[:random.IntN(2)], Overdue: one(2)}}
	}
	return options[random.IntN(len(options))]
}

// format2Command is like richCommand, and also uses what format 2 brought.
func format2Command(random *rand.Rand, r *rig) Command {
	one := func(n int) bool { return random.IntN(n) == 0 }
	span := func() time.Duration { return time.Duration(random.IntN(2)*random.IntN(90_000)) * time.Millisecond }
	c := richCommand(random, r)
	if c.Submit != nil && !one(4) {
		c.Submit.Spec.Command, c.Submit.Spec.TimeLimit = []string{"train"}, time.Duration(random.IntN(4))*time.Minute
	}
	for i := range c.Ends {
		status := &c.Ends[i].Status
		status.Ago, status.Ran, status.Lasted = span(), span(), span()
		if one(4) {
			status.State = wire.TaskOverran + wire.TaskState(random.IntN(2))
		}
	}
	if c.SetCap != nil && one(2) {
		c.Ticket = Ticket{Era: r.Era(), Number: max(r.Tickets(), 2) - random.Uint64N(2)}
	}
	c.InOrder = len(c.Starts) > 0 && one(2)
	node := r.Node(r.head.LastNode - site.NodeID(random.IntN(8)))
	if node == nil || len(node.Assignment.Tasks) == 0 || !one(2) {
		return c
	}
	task := node.Assignment.Tasks[random.IntN(len(node.Assignment.Tasks))]
	claim := Command{Claim: &Claim{Node: node.ID, Job: task.Job, Attempt: task.Attempt, Nonce: 7}}
	again, epoch := node.NodeSpec, r.Book().Feeders[node.Feeder].Epoch
	again.OutOfService, again.Floored, again.Certified = site.Slots(random.IntN(4)), site.Slots(random.IntN(2)), one(2)
	options := []Command{
		claim, claim, claim, claim,
		{Claim: &Claim{Node: node.ID, Job: task.Job, Attempt: task.Attempt, Nonce: random.Uint64N(2), NoTimeout: one(3)}},
		{Progress: &Progress{Node: node.ID, Job: task.Job, Attempt: task.Attempt, Ran: span()}},
		{Progress: &Progress{Node: node.ID, Job: task.Job, Attempt: task.Attempt, Ran: span(), Held: span()}},
		{Skip: span()},
		{DrawTicket: true},
		{Cancel: &Cancel{Job: task.Job, Kill: true, Only: []JobState{Queued, Running}[:random.IntN(3)]}},
		{Energy: []Energy{{Job: task.Job, Joules: 9}}, ClosedMeters: []ClosedMeter{{Job: task.Job, Attempt: task.Attempt, Joules: 9}}},
		{Fences: []SetFence{{Node: node.ID, Fencing: Fencing{By: 1, Run: 1, At: 1}, Lift: !one(4), Off: one(2)}}},
		{Recounts: []lease.Change{{Step: lease.Keep + lease.Step(random.IntN(3)), Feeder: node.Feeder, Epoch: epoch, Share: site.Watts(random.IntN(3) * 500)}}},
		{Enrol: &again, Settles: one(2)},
	}
	return options[random.IntN(len(options))]
}
