package lease

import (
	"slices"

	"splay/internal/base/site"
)

// A Voucher remembers the latest so many Books that it has had, and as many that it has named in pings. The
// second kind go back at least 1.6 s, however quickly the Book changes, and an older ping vouches for no lease.
const remembered = 64

// Revision is a Book, less what it has in common with an earlier one. A recount changes one page of up to 512.
//
// Only committed Books are passed on, so two of one Version are the same. A Revision is made only against a Book that its
// maker has held, and applied only to the Book of that very Version. So it gives exactly the maker's Book, or none.
// To note when each page last changed would not do, since a page may change and change back among versions that the maker skipped.
type Revision struct {
	Of uint64 `wire:"1"` // the earlier Book's Version
	// Head is the later Book with no Feeders, and with no Cuts if KeepsCuts is set.
	Head      Book `wire:"2"`
	KeepsCuts bool `wire:"3"`
	// Pages are those that differ or are new, in order. A Book never loses one.
	Pages []RevisedPage `wire:"4"`
}

// RevisedPage is one feeder's page in a Revision.
type RevisedPage struct {
	ID   site.FeederID `wire:"1"`
	Page Feeder        `wire:"2"`
}

// books are some that a Voucher has held, the oldest first.
type books []*Book

func (b *books) remember(book *Book) {
	if len(*b) == 0 || (*b)[len(*b)-1] != book {
		*b = append(slices.Delete(*b, 0, max(len(*b)+1-remembered, 0)), book)
	}
}

func (b books) find(version uint64) *Book {
	for _, book := range slices.Backward(b) {
		if book.Version == version {
			return book
		}
	}
	return nil
}

// revise returns what turns the Book of a version into later, or nil if that one is not remembered.
func (b books) revise(version uint64, later *Book) *Revision {
	earlier := b.find(version)
	if earlier == nil || len(earlier.Feeders) > len(later.Feeders) {
		return nil
	}
	r := &Revision{Of: version, Head: *later, KeepsCuts: slices.Equal(earlier.Cuts, later.Cuts)}
	r.Head.Feeders = nil
	if r.KeepsCuts {
		r.Head.Cuts = nil
	}
	for i := range later.Feeders {
		if i >= len(earlier.Feeders) || earlier.Feeders[i] != later.Feeders[i] {
			r.Pages = append(r.Pages, RevisedPage{site.FeederID(i), later.Feeders[i]})
		}
	}
	return r
}

// apply returns the Book that a Revision stands for, or nil if the earlier one is not remembered.
func (b books) apply(r *Revision) *Book {
	earlier := b.find(r.Of)
	if earlier == nil {
		return nil
	}
	later := r.Head.Clone()
	later.Feeders = slices.Clone(earlier.Feeders)
	if r.KeepsCuts {
		later.Cuts = earlier.Cuts
	}
	for _, revised := range r.Pages {
		if int(revised.ID) < len(later.Feeders) {
			later.Feeders[revised.ID] = revised.Page
		} else {
			later.Feeders = append(later.Feeders, revised.Page)
		}
	}
	return later
}

// tellBook adds this Voucher's Book to the answer to a ping that lacks it.
func (v *Voucher) tellBook(pong *Pong) {
	if pong.Revision = v.adopted.revise(pong.Ping.Version, v.book); pong.Revision == nil {
		pong.Book = v.book
	}
}

// takeBook adopts the Book that a pong brings, if it is a later one.
func (v *Voucher) takeBook(pong *Pong) {
	switch {
	case pong.Version <= v.book.Version:
	case pong.Book != nil:
		v.Adopt(pong.Book.Clone())
	case pong.Revision != nil:
		if book := v.named.apply(pong.Revision); book != nil {
			v.Adopt(book)
		}
	}
}
