package agentd

import (
	"context"
	"log/slog"
	"net"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/vouch"
	"splay/internal/daemon/vouchd"
)

// beWitness answers other nodes' tasks until ctx ends, on the UDP port that has the number of the log server's. If that is
// taken, the node is made a witness of no more attempts. It still takes the leader's orders, for those that it already has.
func (m *machine) beWitness(ctx context.Context, logs net.Addr) *vouchd.Witness {
	witness := vouchd.NewWitness()
	conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp", logs.String())
	if err != nil {
		slog.Warn("this node cannot be a witness for other nodes' tasks", "error", err)
		return witness
	}
	m.witness = true
	m.keys.start(m.record.credential())
	go witness.Serve(ctx, conn.(*net.UDPConn), func() auth.Key { return *m.keys.own.Load() })
	return witness
}

// panelOf returns the witnesses that an answer names for a node's task.
func panelOf(asker site.NodeID, q *pb.GetTaskRequest, named *pb.Panel) vouchd.Panel {
	panel := vouchd.Panel{Asker: asker, ID: vouch.PanelID{Job: site.JobID(q.GetJob()), Attempt: q.GetAttempt(), Index: named.GetIndex()}}
	panel.Serial = named.GetSerial()
	panel.Unconfirmed = named.GetUnconfirmed()
	for _, witness := range named.GetWitnesses() {
		contact := vouchd.Contact{Address: witness.GetAddress()}
		copy(contact.Key[:], witness.GetKey())
		panel.Witnesses = append(panel.Witnesses, contact)
	}
	return panel
}
