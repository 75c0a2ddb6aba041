package site

// WaitingCommand returns the command of a task that is only a place to start others in. Not every sleep takes "infinity".
func WaitingCommand() []string { return []string{"sleep", "2147483647"} }

// PeersVariable names the socket on which an MPI job's processes ask their node to start others.
const PeersVariable = "SPLAY_PEERS"
