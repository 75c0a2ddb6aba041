package smilog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// fleet returns 20 s of the rows of some nodes with two GPUs each, node by node. The format is given the time, the node and the GPU.
func fleet(nodes int, format string) (rows []string) {
	for node := range nodes {
		for tick := range 200 {
			for gpu := range 2 {
				rows = append(rows, fmt.Sprintf(format, float64(tick)/10+float64(node)/1000, node, gpu))
			}
		}
	}
	return rows
}

func TestTheNodesOfOneFileAreToldApart(t *testing.T) {
	const byUUID = "2025/03/14 10:00:%06.3f, GPU-%d-%d, 300 W\n"
	for name, text := range map[string]string{
		"undated, with hosts": "time_s,hostname,index,power_w\n" + strings.Join(fleet(3, "%.3f,n%d,%d,300\n"), ""),
		"another heading":     "time_s,node_name,index,power_w\n" + strings.Join(fleet(3, "%.3f,n%d,%d,300\n"), ""),
		"a machine's model":   "timestamp, uuid, power.draw [W], machine\n" + strings.Join(fleet(3, strings.Replace(byUUID, "\n", ", x86_64\n", 1)), ""),
		"numbered nodes":      "time_s,node_id,index,power_w\n" + strings.Join(fleet(3, "%.3f,%d,%d,300\n"), ""),
		"uuids and no header": strings.Join(fleet(3, byUUID), ""),
		"uuids and a header":  "timestamp, uuid, power.draw [W]\n" + strings.Join(fleet(3, byUUID), ""),
	} {
		log, err := Read(strings.NewReader(text), Options{})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		nodes := map[string]int{}
		for _, gpu := range log.GPUs {
			nodes[gpu.Node]++
		}
		if len(nodes) != 3 || len(log.GPUs) != 6 || !log.Joined {
			t.Errorf("%s: the nodes' GPUs are %v, and joined is %v; want three nodes of two", name, nodes, log.Joined)
		}
	}
}

func TestMixedRowsOfUnnamedNodesAreNotSilentlyOneNodes(t *testing.T) {
	mixed := func(nodes int, format string) string {
		return strings.Join(slices.Sorted(slices.Values(fleet(nodes, format))), "")
	}
	const header, row = "timestamp, index, uuid, power.draw [W]\n", "2025/03/14 10:00:%06.3[1]f, %[3]d, GPU-%[2]d-%[3]d, 300 W\n"
	if _, err := Read(strings.NewReader(header+mixed(3, row)), Options{}); err == nil || !strings.Contains(err.Error(), "hostname") {
		t.Errorf("one index for three cards: %v", err)
	}
	replaced := mixed(1, row) + strings.NewReplacer("10:00:", "11:00:", "GPU-0-1", "GPU-9-1").Replace(mixed(1, row))
	if log, err := Read(strings.NewReader(header+replaced), Options{}); err != nil || len(log.GPUs) != 2 || log.Joined {
		t.Errorf("a card that was replaced: %v", err)
	}
	numbered := "serial,time_s,index,power_w\n"
	for i, row := range fleet(1, "%.3[1]f,%[3]d,300\n") {
		numbered += fmt.Sprint(i, ",", row)
	}
	if _, err := Read(strings.NewReader(numbered), Options{}); err != nil {
		t.Errorf("a serial that numbers the rows: %v", err)
	}
	log, err := Read(strings.NewReader(mixed(9, "2025/03/14 10:00:%06.3f, GPU-%d-%d, 300 W\n")), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(strings.Join(log.Notes, "\n"), "18 GPUs to be one node's") {
		t.Errorf("the notes are %q", log.Notes)
	}
}

// rowsOf returns 20 s of the rows of some nodes with four GPUs each, which are read 2 ms apart. The format is given the time, the node and the GPU.
func rowsOf(nodes int, format string) (rows []string) {
	for node := range nodes {
		for i := range 800 {
			rows = append(rows, fmt.Sprintf(format, 10+float64(i/4)/10+float64(i%4)/500+float64(node)/50, node, i%4))
		}
	}
	return rows
}

func TestGPUsWithNoIndexAreToldApartBesideOtherNames(t *testing.T) {
	for header, format := range map[string]string{
		"time_s,hostname,power_w":     "%.3[1]f,n%[2]d,30%[3]d\n",
		"time_s,gpu,power_w":          "%.3[1]f,NVIDIA H100,30%[3]d\n",
		"time_s,hostname,gpu,power_w": "%.3[1]f,n%[2]d,NVIDIA H100,30%[3]d\n",
	} {
		log, err := Read(strings.NewReader(header+"\n"+strings.Join(rowsOf(3, format), "")), Options{})
		if err != nil {
			t.Fatalf("%s: %v", header, err)
		}
		if notes := strings.Join(log.Notes, "\n"); len(log.GPUs) != 12 || !strings.Contains(notes, "12 GPUs in turn") {
			t.Errorf("%s: %d GPUs, and the notes %q", header, len(log.GPUs), notes)
		}
	}
}

func TestOneGPUsUnevenReadingsAreNoBursts(t *testing.T) {
	for name, at := range map[string]func(row int) int{ // in milliseconds
		"a write after every tenth": func(row int) int { return 100*row + row/10*50 },
		"a long write now and then": func(row int) int { return 100*row + row/30*300 },
		"rounded times":             func(row int) int { return 125 * row / 100 * 100 },
		"every row twice":           func(row int) int { return row / 2 * 100 },
	} {
		for header, host := range map[string]string{"time_s,device,power_w\n": "cuda:0,", "time_s,hostname,power_w\n": "n1,"} {
			text := header
			for row := range 400 {
				text += fmt.Sprintf("%.3f,%s%d\n", float64(at(row))/1000, host, 300+at(row)%700)
			}
			if log, err := Read(strings.NewReader(text), Options{}); err != nil || len(log.GPUs) != 1 {
				t.Errorf("%s, under %q: it is not one GPU, and the error is %v", name, header, err)
			}
		}
	}
}

func TestAColumnThatMayNotTellTheNodesApartIsRefusedByName(t *testing.T) {
	const plain = "%.3f,%d,%d,300\n"
	mixed := slices.Sorted(slices.Values(rowsOf(3, plain)))
	backwards := rowsOf(2, plain)
	slices.Reverse(backwards)
	one := rowsOf(1, plain)
	for name, c := range map[string]struct {
		heading string
		rows    []string
		gpus    int // or 0 for a refusal
	}{
		"an id for each GPU":          {"Node ID", rowsOf(1, "%.3[1]f,1%[3]d,%[3]d,300\n"), 0},
		"the same, joined":            {"Node ID", rowsOf(3, "%.3[1]f,1%[3]d,%[3]d,300\n"), 0},
		"an id for each node":         {"Node ID", mixed, 12},
		"the id of one node":          {"Node ID", one, 4},
		"one name for all":            {"hostname", rowsOf(3, "%.3[1]f,localhost,%[3]d,300\n"), 0},
		"a log twice":                 {"hostname", slices.Concat(one, one), 4},
		"its halves out of order":     {"hostname", slices.Concat(one[400:], one[:400]), 4},
		"a hole that is filled later": {"hostname", slices.Concat(one[:240], one[520:], one[240:520]), 4},
		"an id beside uuids":          {"Node ID", rowsOf(2, "%.3[1]f,%[2]d,GPU-0b5e7c1a-93d4-4f60-8a21-0000000000%[2]d%[3]d,300\n"), 8},
		"the latest row first":        {"hostname", backwards, 8},
		"mixed, by rank":              {"node_rank", mixed, 0},
		"mixed, by instance":          {"instance", mixed, 0},
		"joined, by server":           {"server", rowsOf(3, plain), 12},
		"an instance for each GPU":    {"instance", rowsOf(1, "%.3[1]f,1%[3]d,%[3]d,300\n"), 4},
	} {
		log, err := Read(strings.NewReader("time_s,"+c.heading+",gpu,power_w\n"+strings.Join(c.rows, "")), Options{})
		if c.gpus == 0 && (err == nil || !strings.Contains(err.Error(), c.heading)) || c.gpus > 0 && (err != nil || len(log.GPUs) != c.gpus) {
			t.Errorf("%s: want %d GPUs, and the error is %v", name, c.gpus, err)
		}
	}
}
