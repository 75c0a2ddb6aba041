package history

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"splay/internal/base/site"
)

// A page is rows of numbers. A row is stored as a mask of the numbers that differ from the last row of its kind, and
// then their differences, all as varints. So a reading of the site's draw takes about 5 bytes, and a tally about 20.
//
//	page     = layout head {name (readings | tally)}
//	name     = how many bytes it shares with the name before, and the rest with its length
//	readings = their length in bytes, and a row for each
//	tally    = a row, and a row for each of its stretches

// layout numbers this one. The order of the numbers in a row is a part of it, and so is the hash in [shardOf].
const layout = 1

var errUnreadable = errors.New("the history has a page that this release cannot read")

// head is what can be told of a page without reading on.
type head struct {
	first, last millis // the times of its readings
	thinned     int64  // 1 if it has had to join stretches that the next finer tier may have apart
}

func (h *head) row() [3]*int64 { return [...]*int64{(*int64)(&h.first), (*int64)(&h.last), &h.thinned} }

func (r *reading) row() [9]*int64 {
	return [...]*int64{
		(*int64)(&r.value), (*int64)(&r.span), (*int64)(&r.unused), (*int64)(&r.unheard), &r.nodes, &r.silent,
		(*int64)(&r.limit), (*int64)(&r.surge), (*int64)(&r.at),
	}
}

func (s *stretch) row() [7]*int64 {
	return [...]*int64{
		(*int64)(&s.from), (*int64)(&s.to), (*int64)(&s.lasted), (*int64)(&s.worst.value), (*int64)(&s.worst.bound), (*int64)(&s.unheard), &s.silent,
	}
}

// tallyRow is a tally, with the numbers that are stored in another form.
type tallyRow struct {
	tally
	roundMean int64
	underHigh int64 // how far the worst value is
	lengths   [lists]int64
	// silence has the count of silent nodes in its low silentBits, and above them how far the ceiling is under high + unheard.
	// The layout has no column for the ceiling.
	silence int64
}

const silentBits = 32

func (t *tally) packSilence() int64 {
	slack := min(max(t.high+t.unheard-t.ceiling, 0), math.MaxInt32) // less slack is still a true bound
	return int64(slack)<<silentBits | t.silent
}

func (t *tally) unpackSilence(silence int64) {
	t.silent = silence & (1<<silentBits - 1)
	t.ceiling = t.high + t.unheard - site.Watts(silence>>silentBits)
}

func (t *tallyRow) row() [18]*int64 {
	return [...]*int64{
		(*int64)(&t.low), (*int64)(&t.high), &t.roundMean, (*int64)(&t.worstAt), &t.underHigh, (*int64)(&t.worst.bound), (*int64)(&t.lowestLimit),
		(*int64)(&t.unheard), &t.silence, (*int64)(&t.first), (*int64)(&t.last), (*int64)(&t.measured), (*int64)(&t.over), (*int64)(&t.unproven),
		(*int64)(&t.wellHeard), &t.lengths[excursions], &t.lengths[gaps], &t.lengths[partlyHeard],
	}
}

// appendRow stores a row, and copies it to last.
func appendRow(data []byte, row, last []*int64) []byte {
	var mask uint64
	for i := range row {
		if *row[i] != *last[i] {
			mask |= 1 << i
		}
	}
	data = binary.AppendUvarint(data, mask)
	for i := range row {
		if *row[i] != *last[i] {
			data = binary.AppendVarint(data, *row[i]-*last[i])
			*last[i] = *row[i]
		}
	}
	return data
}

// appendReading takes a reading to follow the last without a gap, so that its time is seldom stored.
func appendReading(data []byte, r reading, last *reading) []byte {
	r = r.stored()
	last.at += r.span
	row, lastRow := r.row(), last.row()
	return appendRow(data, row[:], lastRow[:])
}

func appendBytes(data, part []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(part))), part...)
}

func (p *page) encode() []byte {
	var (
		name        string
		last        tallyRow
		lastStretch stretch
	)
	row, none, lastRow, lastStretchRow := p.row(), new(head).row(), last.row(), lastStretch.row()
	data := appendRow([]byte{layout}, row[:], none[:])
	for _, entry := range p.entries {
		shared := 0
		for shared < min(len(name), len(entry.name)) && name[shared] == entry.name[shared] {
			shared++
		}
		name = entry.name
		data = appendBytes(binary.AppendUvarint(data, uint64(shared)), []byte(name[shared:]))
		if p.tier == readingTier {
			data = appendBytes(data, entry.readings)
			continue
		}
		t := tallyRow{tally: entry.tally, roundMean: int64(math.Round(entry.mean)), underHigh: int64(entry.high - entry.worst.value), silence: entry.packSilence()}
		for list, stretches := range t.stretches {
			t.lengths[list] = int64(len(stretches))
		}
		row := t.row()
		data = appendRow(data, row[:], lastRow[:])
		for _, stretches := range t.stretches {
			for i := range stretches {
				row := stretches[i].row()
				data = appendRow(data, row[:], lastStretchRow[:])
			}
		}
	}
	return data
}

// decoder reads on until its first error, and from then on has no data.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) fail() { d.data, d.err = nil, errUnreadable }

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.data = d.data[size:]
	return n
}

func (d *decoder) bytes() (part []byte) {
	n := d.number()
	if n > uint64(len(d.data)) {
		d.fail()
		return nil
	}
	part, d.data = d.data[:n], d.data[n:]
	return part
}

// row turns the last row of its kind into the next.
func (d *decoder) row(last []*int64) {
	for mask := d.number(); mask != 0; mask &= mask - 1 {
		i := bits.TrailingZeros64(mask)
		difference, size := binary.Varint(d.data)
		if size <= 0 || i >= len(last) {
			d.fail()
			return
		}
		*last[i] += difference
		d.data = d.data[size:]
	}
}

// openPage returns a page's head, and a decoder of the rest.
func openPage(data []byte) (h head, d decoder) {
	d.data = data
	if d.number() != layout {
		d.fail()
	}
	row := h.row()
	d.row(row[:])
	return h, d
}

// name turns the last name into the next.
func (d *decoder) name(last []byte) []byte {
	shared := d.number()
	if shared > uint64(len(last)) {
		d.fail()
		return nil
	}
	return append(last[:shared], d.bytes()...)
}

// readings visits those of one series on a page, or with no name those of all. Its arguments do not outlast a visit.
func (d *decoder) readings(series string, visit func(name []byte, r reading)) error {
	for name := []byte(nil); len(d.data) > 0; {
		name = d.name(name)
		rows := decoder{data: d.bytes()}
		if series != "" && series != string(name) {
			continue
		}
		var r reading
		for row := r.row(); len(rows.data) > 0; {
			rows.row(row[:])
			if rows.err != nil {
				return rows.err
			}
			r.at += r.span
			visit(name, r.loaded())
		}
	}
	return d.err
}

// tallies is readings for a page of tallies.
func (d *decoder) tallies(series string, visit func(name []byte, t *tally)) error {
	var (
		name []byte
		t    tallyRow
		s    stretch
	)
	row, stretchRow := t.row(), s.row()
	for len(d.data) > 0 {
		name = d.name(name)
		d.row(row[:])
		t.mean = float64(t.roundMean)
		t.unpackSilence(t.silence)
		t.worst.value = t.high - site.Watts(t.underHigh)
		for list, length := range t.lengths {
			t.stretches[list] = t.stretches[list][:0]
			for ; length > 0 && d.err == nil; length-- {
				d.row(stretchRow[:])
				t.stretches[list] = append(t.stretches[list], s)
			}
		}
		if d.err == nil && (series == "" || series == string(name)) {
			visit(name, &t.tally)
		}
	}
	return d.err
}
