package bounds

import (
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
)

// terms is a Source that counts a missing term as nothing.
type terms map[Term]site.Watts

func (t terms) Sum(_ int, term Term) site.Watts { return t[term] }

// beneath has a different figure for each term, so that a wrong answer shows which term it has wrong.
var beneath = terms{
	Floors: 50_000, Deferred: 1, Always: 54_000, Unrecorded: 2, Failed: 4000, Faults: 5000, Span: 90_000, Suspect: 6000, Shielded: 700, Undrawn: 8000,
	Leased: 25_000, Imported: 30, Drawable: 26_000, Needs: 20_000, SuspectNeeds: 400, Lent: 50, Sheddable: 900,
	Confirmed: 80_000, Unleased: 70_000, Drawn: 110_000,
}

func TestEachQuestionOfACap(t *testing.T) {
	want := map[Question]site.Watts{
		AtFloors: 50_000, ToRise: 45_998, BesideFaults: 45_000, DrawnBesideFaults: 53_000,
		ForJobs: 30_000, ForOrdinaryJobs: 29_300, AtPeaks: -60_000, WhenEmpty: 24_000, Headroom: 10_050, ToAdmit: 4450,
		ToLease: 5000, ToCover: 4970, DuringCut: 30_001, ToEndCut: 4001,
	}
	row := Row{Kind: SiteCap, Ordered: 100_000, Present: 80_000, Beneath: beneath}
	for q := range Question(len(questions)) {
		if room, listed := want[q]; !listed || row.Room(q) != room {
			t.Errorf("question %d has room for %v, want %v", q, row.Room(q), room)
		}
	}
}

func TestOnlyACurtailmentsRiseDiffersFromACaps(t *testing.T) {
	for kind := range Kind(len(kinds)) {
		if kind.String() == "" {
			t.Errorf("kind %d has no name", kind)
		}
		row := Row{Kind: kind, Ordered: 100_000, Present: 80_000, Beneath: beneath}
		siteCap := row
		siteCap.Kind = SiteCap
		for q := range Question(len(questions)) {
			want := siteCap.Room(q)
			if kind == Curtailment && q == ToRise {
				want += 8000 + 900 - 700
			}
			if row.Room(q) != want {
				t.Errorf("a %v has room for %v for question %d, want %v", kind, row.Room(q), q, want)
			}
		}
	}
}

func TestEachKindIsInForceByItsOwnProof(t *testing.T) {
	for kind, kept := range map[Kind]site.Watts{SiteCap: 80_000, FeederCap: 80_000, NamedLimit: 80_000, OutageCap: 70_000, Curtailment: 110_000} {
		row := Row{Kind: kind, Beneath: beneath}
		if !row.IfOrdered(kept).InForce() || row.IfOrdered(kept-1).InForce() {
			t.Errorf("a %v is known to keep %v, want %v", kind, row.Kept(), kept)
		}
	}
}

func TestABoundThatIsNotSetAsksNothingOfItsSource(t *testing.T) {
	row := Row{Kind: FeederCap, Ordered: OrNone(0), Present: OrNone(0)}
	for q := range Question(len(questions)) {
		if row.Room(q) != NoCap || !row.Fits(q) {
			t.Errorf("question %d has room for %v", q, row.Room(q))
		}
	}
	if !row.InForce() || row.HeldBackBy(NoCap) || row.Obeyed(NoCap) != NoCap {
		t.Error("it binds")
	}
}

func TestTheShortCutsAgreeWithRoom(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		sums := terms{}
		for term := range Drawn + 1 {
			sums[term] = site.Watts(random.IntN(4))
		}
		row := Row{Kind: Kind(random.IntN(len(kinds))), Ordered: site.Watts(random.IntN(8)), Present: site.Watts(random.IntN(8)), Beneath: sums}
		for q := range Question(len(questions)) {
			if questions[q].figure == present && PresentRoom(q, row.Present, sums, 0) != row.Room(q) {
				t.Fatalf("PresentRoom differs from Room for question %d of %+v", q, row)
			}
			if row.Fits(q) != (row.Room(q) >= 0) {
				t.Fatalf("%+v has room for %v for question %d, and Fits says %v", row, row.Room(q), q, row.Fits(q))
			}
		}
	}
}

// To sum that walks every running job, and a site may enrol thousands of nodes during a curtailment.
func TestARiseThatFitsDoesNotAskWhatCanBeShed(t *testing.T) {
	asked := false
	row := Row{Kind: Curtailment, Ordered: 47_000, Beneath: Sums(func(term Term) site.Watts {
		asked = asked || term == Sheddable
		return beneath[term]
	})}
	if !row.Fits(ToRise) || asked {
		t.Errorf("the room is %v, and it asked: %v", row.Room(ToRise), asked)
	}
	if !row.IfOrdered(46_000).Fits(ToRise) || !asked {
		t.Error("a rise that needs a job shed does not fit")
	}
}

func TestAnOrderUnderTheFloorsWaitsForNothingAndIsNotObeyed(t *testing.T) {
	atFloors := Row{Kind: NamedLimit, Ordered: 50_000, Beneath: beneath}
	if !atFloors.HeldBackBy(50_001) || atFloors.HeldBackBy(50_000) || atFloors.Obeyed(90_000) != 50_000 {
		t.Error("an order at the floors is treated as one under them")
	}
	if under := atFloors.IfOrdered(49_999); under.HeldBackBy(90_000) || under.Obeyed(90_000) != 90_000 {
		t.Error("an order under the floors is treated as one that can be kept")
	}
}

func TestATableAnswersForItsTightestRows(t *testing.T) {
	table := Table{
		{Kind: SiteCap, Ordered: 49_000, Beneath: beneath},
		{Kind: FeederCap, Ordered: None},
		{Kind: OutageCap, Ordered: 48_000, Beneath: beneath},
		{Kind: NamedLimit, Ordered: 50_000, Beneath: beneath},
	}
	var short []Kind
	for _, row := range table.Short(AtFloors) {
		short = append(short, row.Kind)
	}
	if !slices.Equal(short, []Kind{OutageCap, SiteCap}) {
		t.Errorf("the short ones are %v", short)
	}
	if caps := table.KeptBy(Recounts); caps.Room(AtFloors) != -1000 || caps.Lowest().Kind != SiteCap {
		t.Errorf("the caps have room for %v", caps.Room(AtFloors))
	}
	if table.Room(AtFloors) != -2000 || table.Lowest().Kind != OutageCap || table.KeptBy(Ramps).Room(AtFloors) != NoCap {
		t.Errorf("the table has room for %v", table.Room(AtFloors))
	}
}
