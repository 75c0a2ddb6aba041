package modbus

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/battery"
	"splay/internal/power/registers"
)

// Answer is what a store said in one exchange.
type Answer struct {
	battery.Reading
	// Health is the part of its rated energy that it can still hold, or nil if it does not tell.
	Health *float64
}

// Driver makes a leader's exchanges with one store. One goroutine makes all calls.
type Driver struct {
	store battery.Description
	link  registers.Link
	plant *plant
	watch watch
	// believed says that the last reading was. No order goes to a plant before that, since the
	// address or the map may be wrong, and since a store that is not heard must come to rest.
	believed bool
	serial   uint16
	// reading is that of the last exchange if it was believed, and shown is its [battery.Outcome.Shown].
	reading *battery.Reading
	shown   battery.Order
	// ordered says that this driver has written an order, and overstayed is when the plant was last seen to hold one for too long since.
	ordered    bool
	overstayed time.Time
}

// overstayRests is for how long such a plant then gets no order. Each could outlast the notice of a curtailment.
const overstayRests = 10 * time.Minute

// NewDriver returns the driver of a store whose description and link have been checked. It connects at its first exchange.
func NewDriver(store battery.Description, link registers.Link) *Driver {
	return &Driver{store: store, link: link, plant: newPlant(link), watch: watch{store: store}}
}

// Drives reports whether the driver is that of a store.
func (d *Driver) Drives(store *battery.Description, link *registers.Link) bool {
	return d.store == *store && d.link.Equal(link)
}

// Close drops the connection, and with it any order that the plant has yet to receive. The next exchange connects again.
func (d *Driver) Close() { d.plant.close() }

// Exchange writes an order, unless that is zero, and then takes a reading. began is when the leader decided on
// the order. Nothing is sent over [battery.Transit] after that. The error says why the store is not to be counted on.
func (d *Driver) Exchange(ctx context.Context, began time.Time, order battery.Order) (Answer, error) {
	ctx, cancel := context.WithDeadline(ctx, began.Add(battery.Transit))
	defer cancel()
	writes := order != battery.Order{} && d.believed && !d.store.ReadOnly
	d.believed, d.reading, d.shown = false, nil, battery.Order{}
	d.plant.answered = false
	var written figures
	if writes {
		written, d.ordered = d.figuresOf(order), true
		if err := d.plant.write(ctx, written); err != nil {
			return Answer{}, err
		}
	}
	read, err := d.plant.read(ctx)
	if err != nil {
		return Answer{}, err
	}
	d.shown = d.shows(read)
	age, err := d.watch.judge(began, read)
	if err != nil {
		return Answer{}, err
	}
	answer := d.answerOf(read, age)
	if !d.store.ReadOnly {
		answer.Holds, err = d.holds(read, written, age)
	}
	if d.ordered && d.outlastsTerm(read) {
		d.overstayed = began
	}
	if err == nil && began.Sub(d.overstayed) < overstayRests {
		err = fmt.Errorf("it held an order for longer than %v, so it gets none for %v; check the scales of term and remaining", battery.Term, overstayRests)
	}
	if err == nil {
		d.believed, d.reading = true, new(answer.Reading)
	}
	return answer, err
}

// Outcome returns what the leader is to be told of the last exchange, whether or not that failed.
func (d *Driver) Outcome(serial uint64) battery.Outcome {
	return battery.Outcome{Serial: serial, Reading: d.reading, Shown: d.shown, Answered: d.plant.answered, Unacknowledged: d.plant.unacknowledged}
}

// shows returns the order that the registers show, with the most that may be left of its term.
func (d *Driver) shows(read figures) battery.Order {
	const longest = 365 * 24 * time.Hour // so that no figure overflows
	remaining, high := read[registers.Remaining], read[registers.High]
	if counts := remaining > 0 && high > 0; !counts {
		return battery.Order{}
	}
	seconds := min(remaining+d.step(registers.Remaining, remaining), longest.Seconds())
	return battery.Order{High: site.Watts(min(high, anyFeed)), Term: time.Duration(seconds * float64(time.Second))}
}

// step returns the least change that a point of the map can show near some figure.
func (d *Driver) step(point registers.Point, near float64) float64 {
	r, _ := d.link.Map.Find(point)
	return r.Step(near)
}

// figuresOf rounds an order's band inward, to what its registers can hold.
func (d *Driver) figuresOf(order battery.Order) figures {
	low, high := float64(order.Low), float64(order.High)
	if step := d.step(registers.Low, low); step > 0 {
		low = math.Ceil(low/step) * step
	}
	if step := d.step(registers.High, high); step > 0 {
		high = math.Floor(high/step) * step
	}
	d.serial = d.serial%math.MaxInt16 + 1
	return figures{
		registers.Low: min(low, high), registers.High: high, registers.Target: 100 * order.Charge, registers.Term: order.Term.Seconds(),
		registers.Serial: float64(d.serial) * d.step(registers.Serial, 1<<23),
	}
}

func (d *Driver) answerOf(read figures, age time.Duration) Answer {
	answer := Answer{Reading: battery.Reading{
		Units: d.store.Units, Charge: min(read[registers.Charge]/100, 1), Age: age,
		Giving: site.Watts(math.Round(read[registers.Power])), Feed: site.Watts(math.Round(read[registers.Feed])),
	}}
	_, metered := read[registers.Feed]
	answer.Unmetered, answer.Impaired = !metered, read[impaired] != 0
	if units, told := read[registers.Units]; told {
		answer.Units = int(units)
	}
	if health, told := read[registers.Health]; told {
		answer.Health, answer.Worn = new(health/100), max(1-health/100, 0)
	}
	return answer
}

// outlastsTerm reports whether more is left of the plant's order than any of splay's has.
func (d *Driver) outlastsTerm(read figures) bool {
	remaining := read[registers.Remaining]
	return remaining > battery.Term.Seconds()+d.step(registers.Remaining, remaining)
}

// holds returns the order that the plant follows, given what was written in this exchange, if anything was.
func (d *Driver) holds(read, written figures, age time.Duration) (battery.Order, error) {
	remaining := read[registers.Remaining]
	grain := d.step(registers.Remaining, remaining)
	if d.outlastsTerm(read) {
		return battery.Order{}, fmt.Errorf("its order has %g s left, and none of splay's lasts over %v; something else orders it, or a scale is wrong", remaining, battery.Term)
	}
	held := battery.Order{Low: site.Watts(math.Round(read[registers.Low])), High: site.Watts(math.Round(read[registers.High])), Charge: read[registers.Target] / 100}
	taken := written != nil
	for point, figure := range written {
		r, mapped := d.link.Map.Find(point)
		taken = taken && (!mapped || math.Abs(read[point]-figure) <= r.Step(figure))
	}
	if written != nil && !taken {
		return battery.Order{}, errors.New("it does not hold the order that it has just acknowledged; something else orders it, or it refuses the band")
	}
	// The count of the time left may be as old as the reading, and rounded either way. If it is too low
	// even so, writing an order does not restart the plant's timer, and only the count can be believed.
	doubt := age + time.Duration(grain*float64(time.Second))
	left := time.Duration(remaining * float64(time.Second))
	term := time.Duration(written[registers.Term] * float64(time.Second))
	held.Term = left - doubt
	if taken && left > 0 && left+doubt+battery.Transit >= term {
		held.Term = term
	}
	if held.Term <= 0 {
		return battery.Order{}, nil
	}
	return held, nil
}
