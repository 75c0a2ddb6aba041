package state

import (
	"maps"

	"splay/internal/base/site"
)

// Allocator adds an allocator, or gives one a new address. With no address it removes one.
type Allocator struct {
	ID      site.ControllerID `cbor:"1,keyasint"`
	Address string            `cbor:"2,keyasint,omitempty"`
}

func (a *Allocator) check() *Refusal {
	if a.ID == 0 {
		return refuse(Invalid, "id: allocators count from 1")
	}
	return checkText("address", a.Address, MaxTextBytes)
}

// Allocators returns the allocators' addresses. The caller must not change the map.
func (s *State) Allocators() map[site.ControllerID]string { return s.head.Allocators }

func (s *State) setAllocator(a *Allocator) Result {
	if s.head.Allocators[a.ID] == a.Address {
		return Result{Duplicate: true}
	}
	all := map[site.ControllerID]string{}
	maps.Copy(all, s.head.Allocators)
	if all[a.ID] = a.Address; a.Address == "" {
		delete(all, a.ID)
		s.head.Book.RemoveAllocator(a.ID)
	} else if err := s.head.Book.AddAllocator(a.ID); err != nil {
		return refused(Conflict, "%v", err)
	}
	s.head.Allocators = all
	return Result{}
}
