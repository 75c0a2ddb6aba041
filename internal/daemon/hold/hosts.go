package hold

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// host is one of Slurm's nodes.
type host struct {
	name   string
	node   string // its name in splay, or ""
	asleep bool   // Slurm's power saving has switched it off, or is switching it off or on
}

var bracketed = regexp.MustCompile(`\([^)]*\)`)

// hosts returns Slurm's nodes. One is among splay's if its name or its host's is the same there, with or without a domain.
func (s Slurm) hosts(ctx context.Context, nodes iter.Seq[string]) (hosts []host, _ error) {
	rows, err := s.table(ctx, "sinfo", []string{"NodeList", "NodeHost", "StateCompact"}, "--Node")
	whole, short := map[string]string{}, map[string]string{}
	for name := range nodes {
		whole[name] = name
		first, _, _ := strings.Cut(name, ".")
		if _, shared := short[first]; shared {
			name = ""
		}
		short[first] = name
	}
	listed := map[string]bool{} // a node has a row in each of its partitions
	for _, row := range rows {
		if !listed[row[0]] {
			listed[row[0]] = true
			hosts = append(hosts, host{row[0], cmp.Or(whole[row[0]], whole[row[1]], short[row[0]], short[row[1]]), strings.ContainsAny(row[2], "~%#")})
		}
	}
	return hosts, err
}

// gpusIn adds up the accelerators in a list such as "gpu:a100:2(IDX:0,3),nic:1".
func gpusIn(list string) (sum int) {
	for item := range strings.SplitSeq(bracketed.ReplaceAllString(list, ""), ",") {
		if strings.HasPrefix(item, "gpu:") {
			count, _ := strconv.Atoi(item[strings.LastIndex(item, ":")+1:])
			sum += count
		}
	}
	return sum
}

// reserved returns the nodes of a reservation, which may be nil.
func (s Slurm) reserved(ctx context.Context, reservation record) ([]string, error) {
	if reservation["State"] != "ACTIVE" {
		return nil, nil
	}
	return s.expand(ctx, reservation["Nodes"])
}

// expand returns the names in a list such as "n[1-3]".
func (s Slurm) expand(ctx context.Context, list string) ([]string, error) {
	if !strings.ContainsAny(list, "[,") {
		return strings.Fields(given(list)), nil
	}
	names, err := s(ctx, "scontrol", "show", "hostnames", list)
	return strings.Fields(names), err
}

// reserveNodes has a reservation keep new jobs off just these nodes, in place of those that it had. The jobs that they have run on.
//
// A drain would not do. Slurm has one drain for each node and keeps only its first reason, so ending
// splay's could end that of a failed health check, and a drained node does not return to service by itself.
func (s Slurm) reserveNodes(ctx context.Context, name string, old record, had, nodes []string) (err error) {
	if slices.Equal(slices.Sorted(slices.Values(had)), slices.Sorted(slices.Values(nodes))) {
		return nil
	}
	key, list := "ReservationName="+name, strings.Join(nodes, ",")
	if len(had) > 0 && len(nodes) > 0 {
		err = s.change(ctx, "update", key, "Nodes="+list)
	} else if old != nil {
		err = s.change(ctx, "delete", key)
	}
	if err == nil && len(had) == 0 {
		err = s.change(ctx, "create", "reservation", key, "Nodes="+list, "StartTime=now", "Duration=UNLIMITED", "Users=root", "Flags=IGNORE_JOBS,OVERLAP")
	}
	if err == nil {
		slog.Info("the nodes that are kept from Slurm's new jobs have changed", "reservation", name, "nodes", list)
	}
	return err
}
