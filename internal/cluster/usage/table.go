package usage

import (
	"cmp"
	"strings"

	"github.com/tidwall/btree"
)

// MaxRows bounds the rows. Beyond it the oldest lose their month and project, and keep their user.
const MaxRows = 500_000

// Amount is what has been used. Each time is in milliseconds, summed over the accelerators.
type Amount struct {
	HeldMS int64 `cbor:"1,keyasint,omitempty"`
	Joules int64 `cbor:"2,keyasint,omitempty"`
	// UnmeasuredMS is the part of HeldMS that Joules does not cover.
	UnmeasuredMS int64 `cbor:"3,keyasint,omitempty"`
	// LostMS estimates the part of HeldMS that was lost to power control, and LostToCapsMS the caps' part of that.
	LostMS       int64 `cbor:"4,keyasint,omitempty"`
	LostToCapsMS int64 `cbor:"5,keyasint,omitempty"`
	// EstimatedJoules is the part of Joules that was used beside ballast, and so rests on an estimate of that.
	EstimatedJoules int64 `cbor:"2180,keyasint,omitempty" since:"5"`
}

// Plus adds two amounts.
func (a Amount) Plus(b Amount) Amount {
	return Amount{
		a.HeldMS + b.HeldMS, a.Joules + b.Joules, a.UnmeasuredMS + b.UnmeasuredMS,
		a.LostMS + b.LostMS, a.LostToCapsMS + b.LostToCapsMS, a.EstimatedJoules + b.EstimatedJoules,
	}
}

// Key names a row.
type Key struct {
	Month   Month  `cbor:"1,keyasint,omitempty"`
	User    string `cbor:"2,keyasint,omitempty"`
	Project string `cbor:"3,keyasint,omitempty"`
}

// Compare orders rows by month, user and project.
func (k Key) Compare(other Key) int {
	if k.Month != other.Month {
		return cmp.Compare(k.Month, other.Month)
	}
	return cmp.Or(strings.Compare(k.User, other.User), strings.Compare(k.Project, other.Project))
}

// Row is what one user has charged to one project in one month.
type Row struct {
	Key    `cbor:"1,keyasint,omitzero" since:"3"`
	Amount `cbor:"2,keyasint,omitzero" since:"3"`
}

// Table is the stored rows. It is copy-on-write, like the state that holds it.
type Table struct{ rows *btree.BTreeG[Row] }

// NewTable returns an empty one.
func NewTable() Table {
	return Table{btree.NewBTreeGOptions(func(a, b Row) bool { return a.Compare(b.Key) < 0 }, btree.Options{NoLocks: true})}
}

// Copy returns a Table that later changes to either do not reach.
func (t Table) Copy() Table { return Table{t.rows.Copy()} }

// Len counts the rows.
func (t Table) Len() int { return t.rows.Len() }

// Scan visits the rows in order, until visit returns false.
func (t Table) Scan(visit func(Row) bool) { t.rows.Scan(visit) }

// Load adds a row of a snapshot.
func (t Table) Load(row Row) { t.rows.Load(row) }

func (t Table) add(key Key, amount Amount) {
	row, _ := t.rows.Get(Row{Key: key})
	t.rows.Set(Row{key, row.Plus(amount)})
}

// Fold adds the oldest rows to their users' undated ones, until there are at most so many. That must be more than there are users.
// It returns the latest month of which a row has lost its date, or Undated.
func (t Table) Fold(most int) (latest Month) {
	for t.rows.Len() > most {
		var oldest Row
		t.rows.Ascend(Row{Key: Key{Month: Undated + 1}}, func(row Row) bool {
			oldest = row
			return false
		})
		t.rows.Delete(oldest)
		t.add(Key{User: oldest.User}, oldest.Amount)
		latest = max(latest, oldest.Month)
	}
	return latest
}
