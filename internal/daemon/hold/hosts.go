package hold

import (
	"cmp"
	"context"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"splay/internal/base/site"
)

// host is one of Slurm's nodes.
type host struct {
	name string
	// node is its name in splay and id its number there, if splay governs it.
	node string
	id   uint32

	partitions, features []string
	state                string
	// kind is the same for nodes that any job could take in each other's place.
	kind string
}

// inventory is Slurm's nodes by their names.
type inventory map[string]host

func (h host) idle() bool { return h.state == "idle" }

// asleep reports whether Slurm's power saving has switched the node off, or is switching it off or on.
func (h host) asleep() bool { return strings.ContainsAny(h.state, "~%#") }

func (h host) in(partitions []string) bool {
	return slices.ContainsFunc(h.partitions, func(name string) bool { return slices.Contains(partitions, name) })
}

// hosts returns Slurm's nodes. One is among splay's if its name or its host's is the same there, with or without a domain.
func (s Slurm) hosts(ctx context.Context, governed map[string]condition) (inventory, error) {
	rows, err := s.table(ctx, "sinfo", []string{"NodeList", "NodeHost", "StateCompact", "PartitionName", "Gres", "SocketCoreThread", "Memory", "Features"}, "--Node")
	whole, short := map[string]string{}, map[string]string{}
	for name := range governed {
		whole[name] = name
		first, _, _ := strings.Cut(name, ".")
		if _, shared := short[first]; shared {
			name = ""
		}
		short[first] = name
	}
	hosts := inventory{}
	for _, row := range rows { // a node has one in each of its partitions
		node := cmp.Or(whole[row[0]], whole[row[1]], short[row[0]], short[row[1]])
		hosts[row[0]] = host{row[0], node, governed[node].id, append(hosts[row[0]].partitions, row[3]), strings.Split(row[7], ","), row[2], strings.Join(row[4:], "|")}
	}
	return hosts, err
}

// gres matches one item of a list such as "gpu:a100:2(IDX:0,3),nic:1": its name, its type and count, and what is in brackets.
var gres = regexp.MustCompile(`([^,:(]+)([^,(]*)(?:\(([^)]*)\))?`)

// gpusIn counts the accelerators that such a list has, in whole or in part. An item that does not say counts as all that a node could have.
func gpusIn(list string) (sum int) {
	for _, item := range gres.FindAllStringSubmatch(list, -1) {
		name, rest, detail := item[1], item[2], item[3]
		count, uncounted := strconv.ParseUint(rest[strings.LastIndex(rest, ":")+1:], 10, 16)
		switch {
		case name == "gpu" && uncounted == nil:
			sum += int(count)
		case name == "gpu" || name == "shard" || name == "mps":
			sum += cmp.Or(devicesIn(detail), site.MaxAccelerators)
		}
	}
	return sum
}

// devicesIn counts the devices in "IDX:0,3-4", or those of which "0/4,2/4" takes a part. It returns 0 for any other text.
func devicesIn(detail string) (count int) {
	if indexes, listed := strings.CutPrefix(detail, "IDX:"); listed {
		return len(expand("n["+indexes+"]", site.MaxAccelerators))
	}
	for part := range strings.SplitSeq(detail, ",") {
		if strings.Contains(part, "/") && number(part) > 0 {
			count++
		}
	}
	return count
}

// expand returns the names in a list such as "n[1-3],m7". It leaves out an item that would make them
// more than most, or whose range is no range. No list of Slurm's own has such an item.
func expand(list string, most int) (names []string) {
	for _, pattern := range site.SplitNames(given(list)) {
		more, _ := site.ExpandName(pattern, most-len(names))
		names = append(names, more...)
	}
	return names
}

// reserveNodes has a reservation keep new jobs off just these nodes, in place of those that it had. The jobs that they have run on.
//
// A drain would not do. Slurm has one drain for each node and keeps only its first reason, so ending
// splay's could end that of a failed health check, and a drained node does not return to service by itself.
func (s Slurm) reserveNodes(ctx context.Context, name string, old record, had, nodes []string) (err error) {
	slices.Sort(nodes)
	if slices.Equal(slices.Sorted(slices.Values(had)), nodes) {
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
