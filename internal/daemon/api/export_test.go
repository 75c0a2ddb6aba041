package api

import "splay/internal/cluster/state"

// NoteHail has the server hear a forgotten node, which a simulated site cannot have.
func (s *Server) NoteHail(who state.Former, spec state.NodeSpec) { s.service.hails.note(who, spec) }

// Config returns what the server was made with.
func (s *Server) Config() Config { return s.service.Config }

// ReadStore has the server take the simulated store for one that it reads itself.
func (s *Server) ReadStore() { s.service.Store = func() StoreNews { return StoreNews{} } }
