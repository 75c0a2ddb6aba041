package remote

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/wait"
)

const (
	// pollPerRank keeps a follower of a wide job to 1,000 calls a second, which is half of what a caller may make.
	pollPerRank = time.Millisecond
	// longestLine is how much of a rank's unfinished line is held back.
	longestLine = 16 << 10
	// linePatience is for how long it is held back. A progress bar may not finish its line for hours.
	linePatience = 3 * time.Second
)

// readAllRanks prints the output of every rank of the job's latest attempt, and with follow that of its later ones.
// A rank that cannot be read costs only its own output.
func (s *session) readAllRanks(ctx context.Context, id uint64, follow bool, out io.Writer) error {
	var shown uint32 // the last attempt that has been
	var unread error
	for {
		response, err := s.GetJob(ctx, &pb.GetJobRequest{Id: id})
		job := response.GetJob()
		switch {
		case err != nil && (!follow || !client.Temporary(err) || ctx.Err() != nil):
			return err
		case err != nil:
			s.note("splay: %v; still trying", err)
		case job.GetAttempt() > shown:
			next := job.GetAttempt()
			if shown > 0 { // an attempt may have come and gone since the last look
				next = shown + 1
				s.note("splay: the next attempt follows")
			}
			shown, unread = s.readAttempt(ctx, id, next, follow, out)
			if !follow {
				return unread
			}
			continue
		case shown == 0 && (!follow || job.GetState().Ended()):
			s.note("job %d has not started", id)
			return nil
		case job.GetState().Ended():
			return unread
		}
		if !wait.For(ctx, poll) {
			return ctx.Err()
		}
	}
}

// readAttempt prints the ranks of one attempt: side by side as they write with follow, and otherwise one after the other.
// It returns the attempt's number, which is higher than the one given if a restore has passed over that.
func (s *session) readAttempt(ctx context.Context, id uint64, attempt uint32, follow bool, out io.Writer) (uint32, error) {
	reader := logReader{session: s, follow: follow, pinned: true}
	about, err := reader.read(ctx, &pb.ReadLogsRequest{Id: id, Attempt: attempt, RanksOnly: true})
	if err != nil {
		return attempt, err
	}
	if about.GetNode() == 0 {
		return attempt, fmt.Errorf("job %d has no attempt %d", id, attempt)
	}
	reader.pause = time.Duration(about.GetRanks()) * pollPerRank
	var readers errgroup.Group
	if !follow {
		readers.SetLimit(1)
	}
	var printing sync.Mutex
	for rank := range about.GetRanks() {
		lines := &labelled{out: out, printing: &printing, label: fmt.Sprintf("%*d: ", len(fmt.Sprint(about.GetRanks()-1)), rank)}
		readers.Go(func() error {
			err := reader.readLogs(ctx, &pb.ReadLogsRequest{Id: id, Rank: rank, Attempt: about.GetAttempt()}, lines.show)
			err = cmp.Or(err, lines.flush())
			if err != nil && ctx.Err() == nil {
				s.note("splay: the rest of rank %d is left out: %v", rank, err)
			}
			return err
		})
	}
	return about.GetAttempt(), readers.Wait()
}

// labelled prints one rank's output in whole lines, each after its label, so that no two ranks' lines are mixed.
// A line that is still unfinished after linePatience is printed as far as it has come.
type labelled struct {
	out io.Writer
	// printing is shared by the ranks. It guards out and the fields below.
	printing *sync.Mutex
	label    string

	held    []byte
	overdue *time.Timer // runs while something is held
	failure error       // the first of any write
}

func (l *labelled) show(piece *pb.ReadLogsResponse) error {
	l.printing.Lock()
	defer l.printing.Unlock()
	for line := range bytes.Lines(piece.GetData()) {
		l.held = append(l.held, line...)
		if bytes.HasSuffix(line, []byte("\n")) || len(l.held) >= longestLine {
			l.printHeld()
		}
	}
	if len(l.held) > 0 && l.overdue == nil {
		l.overdue = time.AfterFunc(linePatience, func() { _ = l.flush() }) // the next call returns the failure
	}
	return l.failure
}

func (l *labelled) flush() error {
	l.printing.Lock()
	defer l.printing.Unlock()
	l.printHeld()
	return l.failure
}

// printHeld prints what is held as one line. A carriage return would let a terminal overwrite the label, so the label follows each.
func (l *labelled) printHeld() {
	if l.overdue != nil {
		l.overdue.Stop()
		l.overdue = nil
	}
	if len(l.held) == 0 {
		return
	}
	line := bytes.TrimSuffix(l.held, []byte("\n"))
	text := bytes.TrimRight(line, "\r")
	relabelled := bytes.ReplaceAll(text, []byte("\r"), []byte("\r"+l.label))
	_, err := fmt.Fprintf(l.out, "%s%s%s\n", l.label, relabelled, line[len(text):])
	l.held = l.held[:0]
	l.failure = cmp.Or(l.failure, err)
}
