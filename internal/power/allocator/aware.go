package allocator

import (
	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// NoteMembers takes the version of the controllers' membership that a node has stored, which must be one that exists.
func (h *Host) NoteMembers(id site.NodeID, version uint64) {
	n := h.node(id)
	if n == nil || version <= n.members {
		return
	}
	n.members = version
	switch aware := &n.feeder.aware; {
	case version > aware.Members:
		*aware = wire.Aware{Members: version, Nodes: 1}
	case version == aware.Members:
		aware.Nodes++
	}
}
