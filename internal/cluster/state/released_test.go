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

// During an upgrade, old and new controllers apply one log, and each may send the others its snapshot.
// The last release, c5e4e74, wrote the file with -write. Only a later release may write it again.
func TestTheLastReleasesLogGivesTheSameStates(t *testing.T) {
	const file = "testdata/released.log.gz"
	if *write {
		var packed bytes.Buffer
		packer := must(gzip.NewWriterLevel(&packed, gzip.BestCompression))
		must(packer.Write(must(encoding.Marshal(transcribe(t)))))
		must(0, packer.Close())
		must(0, os.WriteFile(file, packed.Bytes(), 0o600))
	}
	var transcripts []transcript
	must(0, decoding.Unmarshal(must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(file))))))), &transcripts))
	for n, released := range transcripts {
		s := must(Decode(released.First))
		for i, data := range released.Commands {
			command := must(DecodeCommand(data))
			if s.Apply(command); !bytes.Equal(checksumOf(s), released.Sums[i]) {
				t.Fatalf("log %d, entry %d leaves another state than it did in the last release; make the change wait for Newest:\n%s",
					n, i, must(cbor.Diagnose(data[1:])))
			}
		}
	}
	if len(transcripts) == 0 {
		t.Error("the file holds no log")
	}
}

func transcribe(t *testing.T) (transcripts []transcript) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		r := newRig(t, 8)
		out := transcript{First: r.Encode()}
		for range 700 {
			r.now = r.now.Add(time.Duration(random.IntN(20)) * time.Second)
			r.try(richCommand(random, r))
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
